package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/quota"
	"baton.example/baton/internal/sys/env"
)

// putNew puts new files, one at a time, and returns how many were stored. The others must be refused for the quota.
func (s *sim) putNew(t *testing.T, n *node, prefix string, tries int) (stored int) {
	t.Helper()
	for i := range tries {
		if err := s.try(n, putOf("b", fmt.Sprint(prefix, i), 10)); err == nil {
			stored++
		} else if !errors.Is(err, quota.ErrOverQuota) {
			t.Fatal(err)
		}
	}
	return stored
}

// cutBetweenOwners cuts the link between two owners of "b", and writes four files through each. The third owner has all eight.
func (s *sim) cutBetweenOwners(t *testing.T, also func(p *world.Packet, third *node)) (third *node) {
	t.Helper()
	owners := s.config.Route(1).Last().Owners
	a, third, c := s.node(owners[0]), s.node(owners[1]), s.node(owners[2])
	s.Run(5 * time.Second)
	s.net.Meddle = func(p *world.Packet) {
		p.Lost = p.From == a.name && p.To == c.name || p.From == c.name && p.To == a.name
		also(p, third)
	}
	if stored := s.putNew(t, a, "a", 4) + s.putNew(t, c, "c", 4); stored != 8 {
		t.Fatalf("%d files of 8 were stored", stored)
	}
	return third
}

func TestOwnersThatMissedDifferentWritesKeepToTheQuota(t *testing.T) {
	for _, delay := range []time.Duration{5 * ms, 200 * ms} { // the second is more than a count waits for a third owner
		s := splitWithQuota(t, 0, 12, 0)
		other, repairs := s.nonOwners()[0], false
		s.cutBetweenOwners(t, func(p *world.Packet, third *node) {
			p.Lost = p.Lost || p.Request.Scan != nil && !repairs
			if p.Request.Count != nil && p.From == other.name && p.To == third.name {
				p.Delay += delay
			}
		})
		if u := s.usageThrough(t, other); u.Certainty == wire.Counted && u.Files != 8 {
			t.Errorf("8 files count as %+v", u)
		}
		s.After(time.Second, func() { repairs = true })
		if stored := 8 + s.putNew(t, other, "d", 10); stored != 12 {
			t.Errorf("a quota of 12 files took %d", stored)
		}
	}
}

// moveAndHoldPulls hands "b" over, and keeps the new owners from catching up for a while.
func (s *sim) moveAndHoldPulls(t *testing.T, replace int, hold time.Duration) {
	t.Helper()
	before, until := s.config.Route(1).Last().Num, s.Now().Add(hold)
	s.commandAndRun(t, 0, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: replace, In: time.Second})
		return err
	})
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Request.Scan != nil && s.Now().Before(until) }
	s.awaitOrFail(t, "the boundary", func() bool {
		w := s.config.Route(1).Last()
		return w.Num > before && s.Now().After(w.Start.Std().Add(100*ms))
	})
}

func TestWritesInAHandoverKeepToTheQuota(t *testing.T) {
	for replace := 1; replace <= 3; replace++ {
		s := splitWithQuota(t, 0, 6, 0)
		s.Run(5 * time.Second)
		stored := s.putNew(t, s.nodes[0], "before", 3)
		s.moveAndHoldPulls(t, replace, 15*time.Second)
		stored += s.putNew(t, s.nodes[0], "after", 10)
		if stored != 6 {
			t.Errorf("with %d owners replaced, a quota of 6 files took %d", replace, stored)
		}
	}
}

// Its quota is too small for an allowance, so every write is counted.
func TestABucketWithRoomWaitsForNoPullAndNoRepair(t *testing.T) {
	faults := map[string]func(*sim){
		"a handover": func(s *sim) { s.moveAndHoldPulls(t, 3, time.Minute) },
		"a cut link": func(s *sim) { s.cutBetweenOwners(t, func(*world.Packet, *node) {}) },
	}
	for name, fault := range faults {
		s := splitWithQuota(t, 0, 300, 0)
		s.Run(5 * time.Second)
		s.putNew(t, s.nodes[0], "before", 200)
		s.Run(20 * time.Second)
		fault(s)
		began := s.Elapsed()
		if stored := s.putNew(t, s.nonOwners()[0], "after", 20); stored != 20 || s.Elapsed()-began > time.Second {
			t.Errorf("in %s, %d files of 20 were stored in %v", name, stored, s.Elapsed()-began)
		}
	}
}

// Two of the owners that get the route back have equal counts from before the loan.
func TestWritesDuringALoanCountOnceItEnds(t *testing.T) {
	s := splitWithQuota(t, 0, 6, 0)
	s.Run(5 * time.Second)
	home := s.config.Route(1).Last().Owners
	s.commandAndRun(t, 3*time.Second, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: 3, In: time.Second, For: 10 * time.Second})
		return err
	})
	through, held := s.node(s.config.Route(1).Window(s.config.Route(1).Settled).Owners[0]), true
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = held && p.Request.Scan != nil && p.Reply == nil && (p.From == s.node(home[0]).name || p.From == s.node(home[1]).name)
	}
	stored := s.putNew(t, through, "lent", 4)
	s.Run(10 * time.Second)
	s.After(5*time.Second, func() { held = false })
	stored += s.putNew(t, through, "back", 10)
	if stored != 6 {
		t.Errorf("a quota of 6 files took %d", stored)
	}
}

func TestADeleteInAHandoverMakesRoom(t *testing.T) {
	s := splitWithQuota(t, 0, 3, 0)
	s.Run(5 * time.Second)
	s.putNew(t, s.nodes[0], "before", 3)
	s.moveAndHoldPulls(t, 3, 5*time.Second)
	s.do(t, s.nodes[0], func(c *session) error {
		_, err := c.Write(object.Write{Bucket: "b", Key: "before0"})
		return err
	})
	if stored := s.putNew(t, s.nodes[0], "after", 1); stored != 1 {
		t.Error("a file that fits was refused")
	}
}

// Each of the two owners that are left lacks four files, and neither can get them.
func TestOwnersThatRepairCannotReachKeepToTheQuota(t *testing.T) {
	fillBeyondTheReachOfRepair(t, true)
	fillBeyondTheReachOfRepair(t, false)
}

func fillBeyondTheReachOfRepair(t *testing.T, standIns bool) {
	s := splitWithQuota(t, 0, 12, 0)
	if !standIns {
		s.doWithoutStandIns(t)
	}
	s.kill(s.cutBetweenOwners(t, func(p *world.Packet, _ *node) { p.Lost = p.Lost || p.Request.Scan != nil }))
	s.Run(6 * time.Second)
	stored := 8
	for stored <= 12 && s.try(s.nonOwners()[0], putOf("b", fmt.Sprint(stored), 10)) == nil {
		stored++
	}
	if stored > 12 {
		t.Errorf("a quota of 12 files took %d", stored)
	}
}

// The bucket never holds more than 9 of its 12 files.
func TestOverwritesBesideACutLinkHoldUpNoFileThatFits(t *testing.T) {
	s := splitWithQuota(t, 0, 12, 0)
	third, owners := s.cutBetweenOwners(t, func(*world.Packet, *node) {}), s.config.Route(1).Last().Owners
	for i, key := range []string{"a0", "c0"} {
		n := s.node(owners[2*i])
		s.on(n, func(c *session) {
			for {
				_ = putOf("b", key, 10)(c) // only a load
				env.Sleep(n.process, 200*ms)
			}
		})
	}
	s.Run(10 * time.Second)
	s.do(t, third, putOf("b", "new", 10))
}

// The two owners that are left disagree, and only the one with the lower count is right.
func TestAWriteThatMayFitIsNotRefusedForTheQuota(t *testing.T) {
	s := splitWithQuota(t, 0, 8, 0)
	s.Run(5 * time.Second)
	s.putNew(t, s.nodes[0], "f", 8)
	s.Run(15 * time.Second)
	owners := s.config.Route(1).Last().Owners
	a, b, c := s.node(owners[0]), s.node(owners[1]), s.node(owners[2])
	s.net.Meddle = func(p *world.Packet) {
		p.Lost = p.Request.Scan != nil || p.From == a.name && p.To == b.name || p.From == b.name && p.To == a.name
	}
	s.do(t, a, putOf("b", "f0", -1))
	s.kill(c)
	if err := s.try(s.nonOwners()[0], putOf("b", "new", 10)); errors.Is(err, quota.ErrOverQuota) {
		t.Error(err)
	}
}

// fullOfKilobytes fills the quota of "b" with the files f0 to f7.
func fullOfKilobytes(t *testing.T) *sim {
	s := splitWithQuota(t, 0, 0, 8000)
	s.Run(5 * time.Second)
	for i := range 8 {
		s.do(t, s.nodes[0], putOf("b", fmt.Sprint("f", i), 1000))
	}
	s.Run(15 * time.Second)
	return s
}

// The two owners that answer have each missed a delete, so their counts are equal and both too high.
func TestAWriteThatFitsOutlastsTwoCountsThatEachLackADelete(t *testing.T) {
	s := fullOfKilobytes(t)
	owners := s.config.Route(1).Last().Owners
	a, b, c := s.node(owners[0]), s.node(owners[1]), s.node(owners[2])
	silentUntil := s.Elapsed() + time.Hour
	s.net.Meddle = func(p *world.Packet) {
		cut := p.From == a.name && p.To == b.name || p.From == b.name && p.To == a.name
		p.Lost = cut || s.Elapsed() < silentUntil && (p.Request.Scan != nil || p.Request.Count != nil && p.To == c.name)
	}
	s.do(t, a, putOf("b", "f0", -1))
	s.do(t, b, putOf("b", "f1", -1))
	silentUntil = s.Elapsed() + 300*ms
	s.do(t, s.nonOwners()[0], putOf("b", "new", 2000))
}

// Each owner has missed the delete that went through one other server, and repair has yet to bring it.
func TestAWriteThatFitsOutlastsThreeCountsThatEachLackADelete(t *testing.T) {
	s := fullOfKilobytes(t)
	owners, others := s.config.Route(1).Last().Owners, s.nonOwners()
	mended := s.Elapsed() + time.Hour
	s.net.Meddle = func(p *world.Packet) {
		for i, n := range others {
			p.Lost = p.Lost || s.Elapsed() < mended && (p.Request.Scan != nil || p.From == n.name && p.To == s.node(owners[i]).name)
		}
	}
	for i, n := range others {
		s.do(t, n, putOf("b", fmt.Sprint("f", i), -1))
	}
	mended = s.Elapsed() + 300*ms
	s.do(t, s.node(owners[0]), putOf("b", "new", 3000))
}
