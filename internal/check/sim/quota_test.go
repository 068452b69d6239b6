package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/quota"
)

// commandAndRun gives an operator's command, and lets some time pass.
func (s *sim) commandAndRun(t *testing.T, wait time.Duration, command func(*admin.Client) error) {
	t.Helper()
	err := s.orderAndWait(command)
	if err != nil {
		t.Fatal(err)
	}
	s.Run(wait)
}

// splitWithQuota returns a cluster whose bucket "b" has been split so many times, and has a quota. Zero is no limit.
func splitWithQuota(t *testing.T, splits int, files, bytes int64) *sim {
	return scripted(t, 6, time.Hour, "b").splitWithQuota(t, splits, files, bytes)
}

func (s *sim) splitWithQuota(t *testing.T, splits int, files, bytes int64) *sim {
	for range splits {
		s.commandAndRun(t, 20*time.Second, func(c *admin.Client) error { _, err := c.Split(api.Split{Bucket: "b"}); return err })
	}
	s.commandAndRun(t, time.Second, func(c *admin.Client) error {
		_, err := c.SetQuota(api.SetQuota{Bucket: "b", Files: &files, Bytes: &bytes})
		return err
	})
	return s
}

func (s *sim) nonOwners() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return s.config.Route(1).Last().Owners.Has(n.id) })
}

func (s *sim) usageThrough(t *testing.T, n *node) (u wire.BucketUsage) {
	t.Helper()
	s.do(t, n, func(c *session) (err error) { u, err = c.Usage("b"); return err })
	return u
}

func TestASplitBucketIsCountedRightWithAnyServerDown(t *testing.T) {
	const size = 400 << 10
	s := splitWithQuota(t, 2, 0, 500<<10)
	for range 2 { // so that servers share some routes and not others
		s.commandAndRun(t, 20*time.Second, func(c *admin.Client) error { _, err := c.Move(api.Move{Routes: 1, Replace: 1}); return err })
	}
	s.do(t, s.nodes[0], putOf("b", "large", size))
	for i, down := range s.nodes {
		s.Run(20 * time.Second)
		s.kill(down)
		s.Run(2 * time.Second)
		if u := s.usageThrough(t, s.nodes[(i+1)%len(s.nodes)]); u.Bytes != size || u.Files != 1 {
			t.Errorf("with %s down, a file of %d bytes counts as %+v", down.name, size, u)
		}
		s.boot(down)
	}
}

func TestASplitBucketKeepsToItsQuotaWhileItMoves(t *testing.T) {
	const files = 300
	s, stored := splitWithQuota(t, 2, files, 0), 0
	put := func() {
		if err := s.try(s.nodes[0], putOf("b", fmt.Sprint(stored), 10)); err == nil {
			stored++
		} else if !errors.Is(err, quota.ErrOverQuota) {
			t.Fatal(err)
		}
	}
	for range files {
		put()
	}
	for range 3 {
		s.commandAndRun(t, 0, func(c *admin.Client) error {
			_, err := c.Move(api.Move{Bucket: "b", Replace: 3, In: time.Second})
			return err
		})
		for end := s.Now().Add(6 * time.Second); s.Now().Before(end); s.Run(2 * ms) {
			put()
		}
	}
	if stored < files || stored > files+files/100 {
		t.Errorf("a quota of %d files took %d", files, stored)
	}
}

func TestAFullBucketTakesNoWriteWhileItsCountIsSlow(t *testing.T) {
	s := splitWithQuota(t, 0, 1, 0)
	s.do(t, s.nodes[0], putOf("b", "only", 10))
	n := s.nonOwners()[0]
	slowUntil := s.Now().Add(5 * time.Second)
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Request.Count != nil && s.Now().Before(slowUntil) }
	if err := s.try(n, putOf("b", "more", 10)); !errors.Is(err, quota.ErrOverQuota) {
		t.Errorf("a second file got the error %v", err)
	}
}

// The file of a replacement that is no larger shrinks before that lands, and another write wants what this frees.
func TestRacingOverwritesKeepToTheQuota(t *testing.T) {
	const size, limit = 10_000, 15_000
	s := splitWithQuota(t, 0, 0, limit)
	others := s.nonOwners()
	shrinker, replacer, quick := others[0], others[1], others[2]
	s.do(t, quick, putOf("b", "a", size))
	delays := map[string]time.Duration{shrinker.name: 30 * ms, replacer.name: 150 * ms}
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.Reply == nil {
			p.Delay += delays[p.From]
		}
	}
	// Any of these may be refused.
	s.on(shrinker, func(c *session) { _ = putOf("b", "a", 1)(c) })
	s.Run(15 * ms)
	s.on(replacer, func(c *session) { _ = putOf("b", "a", size)(c) })
	s.Run(50 * ms)
	_ = s.try(quick, putOf("b", "b", size))
	s.Run(5 * time.Second)
	if u := s.usageThrough(t, quick); u.Bytes > limit+limit/100 {
		t.Errorf("a quota of %d bytes holds %d", limit, u.Bytes)
	}
}

// Its hold is settled while its commit is on the way, and another write wants the room.
func TestAWriteThatStallsKeepsToTheQuota(t *testing.T) {
	s := splitWithQuota(t, 0, 1, 0)
	stalled, other := s.nonOwners()[0], s.nonOwners()[1]
	sent := false
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.Reply == nil && p.From == stalled.name {
			p.Delay, sent = p.Delay+5*time.Second, true
		}
	}
	s.on(stalled, func(c *session) { _ = putOf("b", "first", 10)(c) }) // either may be refused
	s.awaitOrFail(t, "the commit", func() bool { return sent })
	stalled.process.Pause()
	s.Run(4 * time.Second)
	_ = s.try(other, putOf("b", "second", 10))
	s.Run(5 * time.Second)
	if u := s.usageThrough(t, other); u.Files > 1 {
		t.Errorf("a quota of one file holds %d", u.Files)
	}
}

// The record that it has sent is refused, so it sends another.
func TestAWriteThatResumesTakesItsRoomAgain(t *testing.T) {
	for _, taken := range []bool{false, true} {
		s := splitWithQuota(t, 0, 1, 0)
		stalled, other := s.nonOwners()[0], s.nonOwners()[1]
		sent, outcome := false, errors.New("stuck")
		s.net.Meddle = func(p *world.Packet) {
			if commitsFile(p) && p.From == stalled.name {
				p.Reset, sent = true, true
			}
		}
		s.on(stalled, func(c *session) { outcome = putOf("b", "first", 10)(c) })
		s.awaitOrFail(t, "the commit", func() bool { return sent })
		stalled.process.Pause()
		s.Run(5 * time.Second)
		s.net.Meddle = s.meddle
		if taken {
			s.do(t, other, putOf("b", "second", 10))
		}
		stalled.process.Resume()
		s.Run(5 * time.Second)
		if u := s.usageThrough(t, other); u.Files != 1 || (outcome != nil) != taken {
			t.Errorf("with the room taken: %v, a quota of one file holds %d, and the write got the error %v", taken, u.Files, outcome)
		}
	}
}

// The record is on one owner, so two agree on a count without it, until repair spreads it.
func TestAWriteWhoseServerDiesKeepsToTheQuota(t *testing.T) {
	s := splitWithQuota(t, 0, 1, 0)
	dying, other, lone := s.nonOwners()[0], s.nonOwners()[1], s.node(s.config.Route(1).Last().Owners[0])
	sent := false
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.From == dying.name {
			p.Lost, sent = p.To != lone.name, true
		}
		p.Lost = p.Lost || p.Request.Scan != nil
	}
	s.on(dying, func(c *session) { _ = putOf("b", "first", 10)(c) })
	s.awaitOrFail(t, "the commit", func() bool { return sent })
	s.Run(10 * ms)
	s.kill(dying)
	_ = s.try(other, putOf("b", "second", 10)) // either may be stored
	s.net.Meddle = s.meddle
	s.Run(20 * time.Second)
	if u := s.usageThrough(t, other); u.Files != 1 {
		t.Errorf("a quota of one file holds %d", u.Files)
	}
}

func TestAHoldOutlastsARestartOfItsKeepers(t *testing.T) {
	s := splitWithQuota(t, 2, 1, 0)
	s.Run(5 * time.Second)
	keepers := s.config.RouteOf(record.Key{Bucket: 1}).Last().Owners
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return keepers.Has(n.id) })
	slow, other, sent := others[0], others[1], false
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.From == slow.name {
			p.Reset, sent = true, true
		}
		p.Reset = p.Reset || sent && storesHolds(p) && p.From == slow.name
	}
	s.on(slow, func(c *session) { _ = putOf("b", "first", 10)(c) }) // either may be refused
	s.awaitOrFail(t, "the commit", func() bool { return sent })
	for _, id := range keepers {
		s.kill(s.node(id))
		s.boot(s.node(id))
	}
	s.After(2*time.Second, func() { s.net.Meddle = s.meddle })
	_ = s.try(other, putOf("b", "second", 10))
	s.Run(10 * time.Second)
	if u := s.usageThrough(t, other); u.Files != 1 {
		t.Errorf("a quota of one file holds %d", u.Files)
	}
}

func TestSteadyReplacementsKeepOutNoFileThatFits(t *testing.T) {
	s := splitWithQuota(t, 0, 0, 15_000)
	s.do(t, s.nodes[0], putOf("b", "a", 10_000))
	saving := true
	for _, n := range slices.Concat(s.nodes, s.nodes) {
		s.on(n, func(c *session) {
			for saving {
				if err := putOf("b", "a", 10_000)(c); err != nil {
					t.Error(err)
				}
			}
		})
	}
	s.Run(100 * ms)
	began := s.Elapsed()
	s.do(t, s.nodes[0], putOf("b", "b", 4000))
	if took := s.Elapsed() - began; took > time.Second {
		t.Errorf("it took %v", took)
	}
	saving = false
	s.Run(time.Second)
}

// The file's own route stays where it is, so nothing refuses the record that is on its way.
func TestAHoldOutlastsAHandoverOfItsKeepers(t *testing.T) {
	s := splitWithQuota(t, 1, 1, 0)
	keepers, name := s.config.RouteOf(record.Key{Bucket: 1}), "first"
	for s.config.RouteOf(record.Key{Bucket: 1, Name: name}).ID == keepers.ID {
		name += "!"
	}
	stalled, other, sent, heldUntil := s.nodes[0], s.nodes[1], false, s.Now().Add(2500*ms)
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.Reply == nil && p.From == stalled.name {
			p.Delay, sent = p.Delay+2500*ms, true
		}
		p.Lost = sent && storesHolds(p) && p.From == stalled.name && s.Now().Before(heldUntil)
	}
	s.on(stalled, func(c *session) { _ = putOf("b", name, 10)(c) }) // either may be refused
	s.awaitOrFail(t, "the commit", func() bool { return sent })
	s.commandAndRun(t, 0, func(c *admin.Client) error {
		_, err := c.Move(api.Move{From: s.node(keepers.Last().Owners[0]).name, Replace: 3})
		return err
	})
	s.awaitOrFail(t, "the handover", func() bool {
		r := s.config.Route(keepers.ID)
		return r.Window(r.Settled).Owners != keepers.Last().Owners
	})
	_ = s.try(other, putOf("b", "second", 10))
	s.Run(10 * time.Second)
	if u := s.usageThrough(t, other); u.Files != 1 {
		t.Errorf("a quota of one file holds %d", u.Files)
	}
}

func TestASplitBucketIsCountedRightJustAfterARestart(t *testing.T) {
	const size = 400 << 10
	s := splitWithQuota(t, 2, 0, 500<<10)
	for range 2 { // so that servers share some routes and not others
		s.commandAndRun(t, 20*time.Second, func(c *admin.Client) error { _, err := c.Move(api.Move{Routes: 1, Replace: 1}); return err })
	}
	s.do(t, s.nodes[0], putOf("b", "large", size))
	for i := range s.nodes {
		s.Run(20 * time.Second)
		for _, n := range s.nodes {
			s.kill(n)
		}
		up := slices.Delete(slices.Clone(s.nodes), i, i+1)
		for _, n := range up {
			s.boot(n)
		}
		s.awaitOrFail(t, "the boots", func() bool { return !slices.ContainsFunc(up, func(n *node) bool { return !n.serving() }) })
		s.do(t, up[0], getOf("b", "large"))
		if u := s.usageThrough(t, up[0]); u.Bytes != size {
			t.Errorf("a file of %d bytes counts as %+v", size, u)
		}
		s.boot(s.nodes[i])
	}
}

// The keepers are the owners of the route that stores the holds. The file is on another.
func TestAStalledRecordKeepsToTheQuotaThoughItsKeepersRestart(t *testing.T) {
	stallARecordPastItsKeepers(t, true)
	stallARecordPastItsKeepers(t, false)
}

func stallARecordPastItsKeepers(t *testing.T, standIns bool) {
	s := splitWithQuota(t, 1, 1, 0)
	if !standIns {
		s.doWithoutStandIns(t)
	}
	keepers, name := s.config.RouteOf(record.Key{Bucket: 1}), "first"
	for s.config.RouteOf(record.Key{Bucket: 1, Name: name}).ID == keepers.ID {
		name += "!"
	}
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return keepers.Last().Owners.Has(n.id) })
	stalled, other, sent := others[0], others[1], false
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.Reply == nil && p.From == stalled.name {
			p.Delay, sent = p.Delay+8*time.Second, true
		}
	}
	s.on(stalled, func(c *session) { _ = putOf("b", name, 10)(c) }) // either may be refused
	s.awaitOrFail(t, "the commit", func() bool { return sent })
	stalled.process.Pause()
	for _, id := range keepers.Last().Owners {
		s.kill(s.node(id))
		s.boot(s.node(id))
	}
	s.Run(4 * time.Second)
	_ = s.try(other, putOf("b", "second", 10))
	s.Run(15 * time.Second)
	if u := s.usageThrough(t, other); u.Files > 1 {
		t.Errorf("a quota of one file holds %d", u.Files)
	}
}
