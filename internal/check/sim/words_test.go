package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
)

// These tests are of the words on which operators stop servers and destroy disks: settled, complete, and may be destroyed.

// orderAndWait runs an operator's command to its end.
func (s *sim) orderAndWait(give func(*admin.Client) error) error {
	err := errors.New("stuck")
	s.outside.Do(time.Hour, func() { err = give(s.operator()) })
	return errors.Join(err, s.Err())
}

func (s *sim) waitUntil(state api.State, timeout time.Duration) error {
	return s.orderAndWait(func(c *admin.Client) error {
		_, err := c.Wait(context.Background(), state, timeout, nil)
		return err
	})
}

func (s *sim) shown(t *testing.T) (status *api.Status) {
	t.Helper()
	succeeds(t, s.orderAndWait(func(c *admin.Client) (err error) {
		status, err = c.Status()
		return err
	}))
	return status
}

func (s *sim) drainNow(n *node, timeout time.Duration) error {
	return s.orderAndWait(func(c *admin.Client) error {
		moved, err := c.Drain(api.Drain{Server: n.name})
		if err == nil {
			_, err = c.Follow(context.Background(), moved.Plan, timeout, nil)
		}
		return err
	})
}

func succeeds(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func failsWith(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got the error %v, want one with %q", err, words)
	}
}

func TestAWaitGoesByNoReportOfAProcessThatHasEnded(t *testing.T) {
	for _, state := range []api.State{api.Settled, api.Complete} {
		s := newScript(t)
		s.put()
		succeeds(t, s.waitUntil(state, time.Minute))
		a, _, _ := s.owners()
		s.kill(a)
		s.loseDisk(a)
		failsWith(t, s.waitUntil(state, aWhile), a.name)
		s.boot(a)
		succeeds(t, s.waitUntil(state, time.Minute))
		if !s.shows(a).Live {
			t.Errorf("the cluster is %s, and %s lacks the record", state, a.name)
		}
	}
}

func TestCompleteWaitsForTheRecordsThatAnOwnerHasMissed(t *testing.T) {
	for name, away := range map[string]time.Duration{"unnoticed": 0, "in a pause": aWhile} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.keepInline()
			_, _, c := s.owners()
			s.block(commits().to(c))
			unread := s.block(scans().from(c))
			s.put()
			c.process.Pause()
			s.wait(away)
			c.process.Resume()
			s.wait(time.Second)
			if shown := s.shown(t); away > 0 && (shown.Routes.Short != 1 || shown.Storage.FailuresTolerated != 1) {
				t.Errorf("status shows %+v, and a margin of %d", shown.Routes, shown.Storage.FailuresTolerated)
			}
			failsWith(t, s.waitUntil(api.Complete, aWhile), c.name)
			s.wait(30 * time.Second)
			if shown := s.shown(t); shown.Routes.Short != 1 {
				t.Errorf("half a minute later, status shows %+v", shown.Routes)
			}
			unread()
			succeeds(t, s.waitUntil(api.Complete, aWhile))
			if !s.shows(c).Live {
				t.Errorf("the cluster is complete, and %s lacks the record", c.name)
			}
		})
	}
}

// Its disk has room again, and it has yet to fetch the small files that it turned away.
func TestAnOwnerThatTurnedRecordsAwayIsShortUntilItHasThem(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	full := s.nodes[2]
	full.disk.SetCapacity(1 << 20)
	for i := range 2500 {
		s.do(t, s.nodes[0], putOf("b", fmt.Sprint(strings.Repeat("k", 900), i), 100))
	}
	s.Run(aWhile)
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.From == full.name && p.Request.Scan != nil && p.Reply == nil }
	full.disk.SetCapacity(1 << 30)
	s.Run(10 * time.Second)
	if files, _ := full.store.Size(1); files == 2500 {
		t.Fatal("the test needs records to be turned away")
	}
	if shown := s.shown(t); shown.Routes.Short != 1 {
		t.Errorf("status shows %+v", shown.Routes)
	}
	s.net.Meddle = s.meddle
	succeeds(t, s.waitUntil(api.Complete, time.Minute))
	if files, _ := full.store.Size(1); files != 2500 {
		t.Errorf("the cluster is complete, and %s has %d files", full.name, files)
	}
}

func TestCompleteWaitsForTheBlobsThatAHolderHasNotHeardOf(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	deaf := s.nodes[2]
	succeeds(t, s.waitUntil(api.Complete, time.Minute))
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = p.To == deaf.name && (p.Request.PutCopy != nil || p.Request.Arrived != nil)
	}
	s.do(t, s.nodes[0], putOf("b", "k", smallestBlob))
	s.Run(aWhile)
	succeeds(t, s.waitUntil(api.Complete, time.Minute))
	if held := (swept{s, t}).count(deaf); held != 1 {
		t.Errorf("the cluster is complete, and %s has %d blobs", deaf.name, held)
	}
}

func TestSettledWaitsForARestartedOwnersPull(t *testing.T) {
	s := newScript(t)
	s.put()
	a, b, _ := s.owners()
	unpulled := s.block(pulls().from(a))
	s.kill(a)
	s.boot(a)
	s.until("the boot", a.serving)
	failsWith(t, s.waitUntil(api.Settled, aWhile), a.name)
	b.process.Pause()
	s.wait(aWhile)
	if shown := s.shown(t); shown.Routes.Refusing != 1 {
		t.Errorf("with a second owner away, status shows %+v", shown.Routes)
	}
	b.process.Resume()
	unpulled()
	succeeds(t, s.waitUntil(api.Settled, time.Minute))
}

// redeployUntilBooted runs a redeploy until a server has restarted. From its stop on, some requests are blocked.
func (s *script) redeployUntilBooted(n *node, blocked requests) (r *redeployer, lift func()) {
	r = &redeployer{sim: s.sim, began: s.config.Version}
	r.start()
	s.until("clearing it", func() bool { return s.clearedToStop(n) })
	lift = s.block(blocked)
	s.until("its boot", func() bool { return s.config.Server(n.id).Boot > r.began })
	return r, lift
}

func (s *script) firstOwner() *node {
	owners := s.chain().Last().Owners
	return s.node(slices.Min(owners[:]))
}

func TestARouteStaysLentUntilItsServerHasCopiedWhatItMissed(t *testing.T) {
	s := newScript(t)
	s.put()
	lender := s.firstOwner()
	r, lift := s.redeployUntilBooted(lender, scans().from(lender))
	s.wait(2 * aWhile)
	if s.chain().Last().Owners.Has(lender.id) {
		t.Fatalf("the route is back with %s, which cannot serve it", lender.name)
	}
	lift()
	r.finish()
	s.failOnBreach()
}

func TestNoOwnerIsStoppedWhileAnotherHasYetToPull(t *testing.T) {
	s := newScript(t)
	s.put()
	a, b, c := s.owners()
	first := s.firstOwner()
	r, lift := s.redeployUntilBooted(first, pulls().from(first))
	s.wait(time.Minute)
	for _, n := range []*node{a, b, c} {
		if n != first && (s.clearedToStop(n) || s.config.Server(n.id).Boot > r.began) {
			t.Fatalf("%s was stopped while %s served nothing", n.name, first.name)
		}
	}
	lift()
	r.finish()
	s.failOnBreach()
}

// This is how the manual takes servers back to an earlier release.
func TestARedeployThatEmptiesEachServerLosesNothing(t *testing.T) {
	const files = 40
	s := scripted(t, 6, time.Hour, "a", "b", "c")
	each := func(do func(bucket, name string, size int)) {
		for i := range files {
			do("abc"[i%3:][:1], fmt.Sprint(i), 1+i%2*smallestBlob)
		}
	}
	each(func(bucket, name string, size int) { s.do(t, s.nodes[0], putOf(bucket, name, size)) })
	s.net.Meddle = func(p *world.Packet) {
		if fetchesPieces(p.Request) || p.Request.Collect != nil {
			p.Delay += 400 * ms // so that a refill takes longer than a restart
		}
	}
	succeeds(t, s.orderAndWait(func(c *admin.Client) error {
		_, err := c.Redeploy(context.Background(), admin.Redeploy{Timeout: 10 * time.Minute, Restart: func(turn api.Turn) error {
			n := s.node(turn.ID)
			s.kill(n)
			s.loseDisk(n)
			s.boot(n)
			return nil
		}})
		return err
	}))
	succeeds(t, s.waitUntil(api.Complete, time.Minute))
	each(func(bucket, name string, _ int) { s.do(t, s.nodes[0], getOf(bucket, name)) })
	held := 0
	for _, n := range s.nodes {
		held += swept{s, t}.count(n)
	}
	if held != files/2*config.Copies {
		t.Errorf("%d blobs have %d copies", files/2, held)
	}
}

func TestADrainWaitsForWhatASalvagedServerHasBroughtBack(t *testing.T) {
	s, back, blob := salvagedHolders(t)
	failsWith(t, s.drainNow(back, aWhile), "only copies")

	s.net.Meddle = func(p *world.Packet) { p.Reset = p.From == back.name && p.Request.PutCopy != nil && p.Reply == nil }
	s.boot(back)
	s.awaitOrFail(t, "the boot", back.serving)
	failsWith(t, s.drainNow(back, 2*aWhile), "only copies")
	s.kill(back)
	failsWith(t, s.drainNow(back, 2*aWhile), "only copies")
	s.net.Meddle = s.meddle
	s.boot(back)
	s.awaitOrFail(t, "the second boot", back.serving)
	succeeds(t, s.drainNow(back, time.Minute))
	if slices.ContainsFunc(s.membersOf(blob), func(id config.ServerID) bool { return !s.hasPiece(s.node(id), blob) }) {
		t.Error("the drain has returned, and a holder lacks the blob")
	}
}

// A server keeps the pieces of a slot that has left it until it has compared them with the holders'. It dies before that.
func TestADrainEndsThoughItsServerDiesWithSurplusPieces(t *testing.T) {
	s := newRestorable(t, 6)
	blob := s.recordOf(s.node(s.config.Route(1).Last().Owners[0]).store, record.Key{Bucket: 1, Name: "kept"}).Blobs[0].ID
	leaver := s.node(s.membersOf(blob)[0])
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = p.From == leaver.name && p.Reply == nil && slices.ContainsFunc(s.nodes, func(n *node) bool { return n.name == p.To })
	}
	failsWith(t, s.drainNow(leaver, time.Minute), "only copies")
	s.kill(leaver)
	succeeds(t, s.drainNow(leaver, time.Minute))
}

func TestADrainDoesNotEndOnAReportFromBeforeItsLastMove(t *testing.T) {
	s := newRestorable(t, 6)
	blob := s.recordOf(s.node(s.config.Route(1).Last().Owners[0]).store, record.Key{Bucket: 1, Name: "kept"}).Blobs[0].ID
	leaver := s.node(s.membersOf(blob)[0])
	s.net.Meddle = func(p *world.Packet) {
		sent := p.From == leaver.name && p.Reply == nil
		p.Reset = sent && slices.ContainsFunc(s.nodes, func(n *node) bool { return n.name == p.To })
		if sent && p.Request.Report != nil {
			p.Delay += 350 * ms
		}
	}
	failsWith(t, s.orderAndWait(func(c *admin.Client) error {
		moved, err := c.Drain(api.Drain{Order: api.Order{In: aWhile}, Server: leaver.name})
		if err == nil {
			_, err = c.Follow(context.Background(), moved.Plan, time.Minute, nil)
		}
		return err
	}), "only copies")
}

func TestASlowClockHoldsUpNoDrain(t *testing.T) {
	s := scriptedWith(t, 4, config.Settings{RenewEvery: time.Hour, Grace: time.Hour, ReplaceAfter: time.Hour}, "b")
	slow := s.node(s.config.Route(1).Last().Owners[0])
	slow.process.Skew = -time.Hour
	for range 3 {
		s.do(t, s.nodes[0], putOf("b", "k", smallestBlob))
	}
	succeeds(t, s.drainNow(slow, time.Minute))
}

// orderDirDrain places the order for a server's further disk, and leaves it at that, as a command that is interrupted does.
func (s swept) orderDirDrain(in time.Duration) (order api.DrainDir, plan *api.Moved) {
	order = api.DrainDir{Order: api.Order{In: in}, Server: s.nodes[0].name, Dir: s.nodes[0].diskName(1)}
	succeeds(s.t, s.orderAndWait(func(c *admin.Client) (err error) {
		plan, err = c.DrainDir(order)
		return err
	}))
	return order, plan
}

func (s swept) furtherDisk() *api.Disk {
	if disks := s.shown(s.t).Servers[0].Disks; len(disks) > 1 {
		return &disks[1]
	}
	return nil
}

func TestTheDrainOfADiskGoesOnWithoutItsCommand(t *testing.T) {
	s := newSwept(t, 20, config.Settings{RenewEvery: time.Hour})
	n := s.nodes[0]
	s.orderDirDrain(aWhile)
	succeeds(t, s.waitUntil(api.Complete, time.Minute))
	if disk := s.furtherDisk(); disk != nil || !s.shown(t).Plans[0].Complete || s.count(n) != 20 {
		t.Fatalf("the cluster is complete, the disk is %+v, and %s has %d blobs", disk, n.name, s.count(n))
	}
	s.restart(n, func() { s.replaceBay(n, n.bays[0], diskEmptied) })
	s.Run(aWhile)
	if disk := s.furtherDisk(); disk == nil || disk.Retiring {
		t.Errorf("the disk that has taken its place is %+v", disk)
	}
}

func TestTheDrainOfADiskCanBeCalledOffWhileItsCommandWaits(t *testing.T) {
	for name, callOff := range map[string]func(*admin.Client, api.DrainDir, string) error{
		"undo": func(c *admin.Client, order api.DrainDir, _ string) error {
			return c.UndrainDir(order.Server, order.Dir)
		},
		"cancel": func(c *admin.Client, _ api.DrainDir, plan string) error {
			_, err := c.Cancel(plan)
			return err
		},
	} {
		for _, begun := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " once begun: ", begun), func(t *testing.T) {
				s := newSwept(t, 200, config.Settings{RenewEvery: time.Hour})
				order, plan := s.orderDirDrain(aWhile)
				outcome := errors.New("the command still waits")
				s.outside.Go(func() { outcome = s.operator().EmptyDir(context.Background(), order, plan, func(int64) {}) })
				if begun {
					s.slowDown(s.nodes[0], 100*ms)
					s.awaitOrFail(t, "the emptying", func() bool {
						return slices.ContainsFunc(s.nodes[0].pieces.Disks(), func(d pieces.DiskStatus) bool { return d.Retiring })
					})
				}
				succeeds(t, s.orderAndWait(func(c *admin.Client) error { return callOff(c, order, plan.Plan) }))
				s.Run(time.Minute)
				failsWith(t, outcome, "cancelled")
				if disk := s.furtherDisk(); disk == nil || disk.Retiring {
					t.Errorf("the disk is %+v", disk)
				}
			})
		}
	}
}
