package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/disk"
)

// trio is a script on three servers, whose key has a small value on all of them.
func trio(t *testing.T) (s *script, a, b, c *node) { return trioWith(t, trioSettings()) }

func trioSettings() config.Settings {
	return config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour}
}

func trioWith(t *testing.T, settings config.Settings) (s *script, a, b, c *node) {
	s = &script{sim: scriptedWith(t, 3, settings, filesBucket), t: t}
	s.files, s.writes = 1, maxRequests
	s.addKeys()
	s.key = s.keys[0]
	s.watchInvariants()
	s.awaitOK("the first put", s.beginPut(s.nodes[0], false))
	s.wait(10 * time.Second)
	return s, s.nodes[0], s.nodes[1], s.nodes[2]
}

// loseAWriteUnseen has a and b acknowledge a write that nobody else hears of, and takes a's disk back to before it.
func (s *script) loseAWriteUnseen(a, b *node) *call {
	backup := a.disk.Clone(s.Rand)
	s.net.Meddle = func(p *world.Packet) {
		pair := []*node{a, b}
		p.Lost = p.Lost || named(pair, p.From) != named(pair, p.To)
	}
	put := s.beginPut(a, false)
	s.awaitOK("the put", put)
	s.cutPower(a)
	s.replaceDisk(a, backup.Synced(s.Rand))
	return put
}

// readsOnly fails the test if a read through n finds another value within the time. It reports whether it found any.
func (s *script) readsOnly(want *call, n *node, within time.Duration) (answered bool) {
	s.t.Helper()
	for end := s.Elapsed() + within; s.Elapsed() < end && !answered; {
		get := s.newCall(s.key, history.Get)
		s.runGet(n, get, func(bool) {})
		s.wait(2 * time.Second)
		if answered = get.Outcome == history.OK; answered && get.Value != want.Value {
			s.t.Fatalf("value: a read finds %v, and %v is acknowledged", get.Value, want.Value)
		}
	}
	return answered
}

func (s *script) mustServe(want *call, n *node) {
	s.t.Helper()
	if !s.readsOnly(want, n, restartLimit) {
		s.t.Fatalf("stuck: the key is refused\n%s", s.describeRoutes())
	}
}

// The only server that saw the disk go further is down, or is up and out of the others' reach.
func TestADiskThatWentBackUnseenOutvotesNobody(t *testing.T) {
	for _, reports := range []bool{false, true} {
		s, a, b, c := trio(t)
		put := s.loseAWriteUnseen(a, b)
		s.net.Meddle = func(p *world.Packet) {
			involves := p.From == b.name || p.To == b.name
			p.Lost = p.Lost || involves && (!reports || s.nodeNamed(p.From) != nil && s.nodeNamed(p.To) != nil)
		}
		s.boot(a)
		s.until("the boot", a.serving)
		s.readsOnly(put, c, 30*time.Second)
		s.net.Meddle = func(*world.Packet) {}
		s.mustServe(put, c)
	}
}

// Nobody remembers how far the log went, and the write is on one disk only.
func TestAfterAPowerCutAPullReadsEveryOwner(t *testing.T) {
	s, a, b, c := trio(t)
	put := s.loseAWriteUnseen(a, b)
	s.cutPower(b)
	s.cutPower(c)
	s.net.Meddle = func(*world.Packet) {}
	s.boot(a)
	s.boot(c)
	s.until("the boots", func() bool { return a.serving() && c.serving() })
	s.readsOnly(put, c, 30*time.Second)
	s.boot(b)
	s.mustServe(put, c)
}

func TestAProcessThatRestartsOnItsMachineServesBesideADeadOwner(t *testing.T) {
	s, a, b, c := trio(t)
	s.kill(b)
	put := s.beginPut(a, false)
	s.awaitOK("the put", put)
	s.kill(a)
	s.boot(a)
	s.mustServe(put, c)
}

// reboot stops a server in good order, and then its machine.
func (s *script) reboot(n *node) {
	n.process.Do(time.Minute, n.leave)
	s.cutPower(n)
}

func TestAServerThatRebootsInGoodOrderServesBesideADeadOwner(t *testing.T) {
	s, a, b, c := trio(t)
	s.kill(b)
	for range 2 {
		put := s.beginPut(a, false)
		s.awaitOK("the put", put)
		s.reboot(a)
		s.boot(a)
		s.mustServe(put, c)
	}
}

// Only the last words of the server tell the third owner of the write.
func TestADiskThatGoesBackInAnOrderlyRebootOutvotesNobody(t *testing.T) {
	s, a, b, c := trio(t)
	backup := a.disk.Clone(s.Rand)
	s.net.Meddle = func(p *world.Packet) {
		pair := []*node{a, b}
		p.Lost = p.Lost || named(pair, p.From) != named(pair, p.To) && (p.Request == nil || !p.Request.From.Last)
	}
	put := s.beginPut(a, false)
	s.awaitOK("the put", put)
	s.kill(b)
	s.reboot(a)
	s.replaceDisk(a, backup.Synced(s.Rand))
	s.net.Meddle = func(*world.Packet) {}
	s.boot(a)
	s.until("the boot", a.serving)
	s.readsOnly(put, c, 30*time.Second)
	s.boot(b)
	s.mustServe(put, c)
}

func TestADiskInDoubtServesOnceTheDeadOwnerIsGivenUp(t *testing.T) {
	s, a, b, c := trio(t)
	s.kill(b)
	put := s.beginPut(a, false)
	s.awaitOK("the put", put)
	s.cutPower(a)
	s.boot(a)
	if s.readsOnly(put, c, 20*time.Second) {
		t.Fatal("value: the route serves without the word of its third owner")
	}
	s.salvaging = true
	s.outside.Do(time.Minute, func() {
		status, err := s.operator().Status()
		if err != nil || status.Routes.Refusing != 1 {
			t.Errorf("the status is %+v, %v", status, err)
		}
		if _, err := s.operator().Salvage(api.Salvage{Servers: []string{b.name}, Confirm: true}); err != nil {
			t.Error(err)
		}
	})
	s.mustServe(put, c)
}

// The old process and one owner are cut off together, and remain a quorum.
func TestACopyOfAServerMakesNoSecondQuorum(t *testing.T) {
	s, a, b, c := trio(t)
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || p.From == c.name || p.To == c.name }
	copied := a.disk.Clone(s.Rand)
	old := new(*a)
	old.process.Pause()
	a.process, a.store, a.pieces, a.coord, a.tip = nil, nil, nil, nil, nil
	s.connect(a, copied)
	s.boot(a)
	s.until("the boot", a.serving)
	put := s.beginPut(b, false)
	s.wait(30 * time.Second)
	if put.Outcome == history.OK {
		t.Fatal("value: a write is acknowledged, though no owner in common has fenced the old process")
	}
}

// restoreAfterAPowerCut restores the servers once every process that saw their logs has ended.
func (s restorable) restoreAfterAPowerCut(nodes ...*node) {
	for _, m := range s.members {
		s.After(time.Second, s.killMember(m))
	}
	for _, n := range s.nodes {
		s.cutPower(n)
	}
	s.restore(nodes...)
}

func TestBackupsFromBeforeAFloorAreKeptThoughEverythingHasRestarted(t *testing.T) {
	s := newRestorable(t, 3)
	s.Run(time.Minute)
	s.backUp(s.nodes...)
	s.Run(time.Minute)
	s.restoreAfterAPowerCut(s.nodes...)
	s.salvage()
	s.expect("kept", true)
}

// No floor has risen since the backups, so only the positions in the config show what they are.
func TestBackupsFromBeforeAWriteAreRefusedThoughEverythingHasRestarted(t *testing.T) {
	s := restorable{scripted(t, 3, time.Hour, "b"), t, map[*node]*disk.Mem{}, time.Second}
	s.do(t, s.nodes[0], putOf("b", "kept", 10))
	s.Run(10 * time.Second)
	s.backUp(s.nodes...)
	s.do(t, s.nodes[0], putOf("b", "later", 10))
	s.Run(10 * time.Second)
	s.restoreAfterAPowerCut(s.nodes...)
	if err := s.try(s.nodes[0], getOf("b", "later")); err == nil || errors.Is(err, object.ErrNoSuchKey) {
		t.Fatalf("value: a read of an acknowledged file that no disk has gives %v", err)
	}
	s.salvage()
	s.expect("kept", true)
}

// Nothing tells this disk from a backup that was made before the route left it.
func TestADiskInDoubtKeepsTheOnlyRecordsOfARouteThatHasLeftIt(t *testing.T) {
	s := restorable{scripted(t, 6, time.Hour, "b"), t, map[*node]*disk.Mem{}, time.Second}
	s.do(t, s.nodes[0], putOf("b", "kept", 10))
	s.Run(time.Second)
	former := s.node(s.config.Route(1).Last().Owners[0])
	s.order(func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: 3, In: 4 * time.Second})
		return err
	})
	s.cutPower(former)
	s.await("the move", time.Minute, func() bool { return s.config.Route(1).Floor() > 1 })
	var heirs []*node
	for _, id := range s.config.Route(1).Last().Owners {
		heirs = append(heirs, s.node(id))
		s.kill(s.node(id))
	}
	s.boot(former)
	s.Run(5 * time.Second)
	s.restore(heirs...)
	s.salvage()
	s.expect("kept", true)
}
