package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// onEachRoute returns a name on the route that stores the holds of "b", and one on another route.
func (s *sim) onEachRoute() (beside, apart string) {
	first := s.config.RouteOf(record.Key{Bucket: 1})
	for i := 0; beside == "" || apart == ""; i++ {
		if name := fmt.Sprint("k", i); first.Span.Has(record.Key{Bucket: 1, Name: name}) {
			beside = name
		} else {
			apart = name
		}
	}
	return beside, apart
}

// A read through the other two owners still finds the file.
func TestADeleteOnOneOwnerMakesNoRoom(t *testing.T) {
	for lone := range 3 {
		s := splitWithQuota(t, 0, 1, 0)
		s.do(t, s.nodes[0], putOf("b", "first", 10))
		s.Run(15 * time.Second)
		dying, owner, sent := s.nonOwners()[0], s.node(s.config.Route(1).Last().Owners[lone]), false
		s.net.Meddle = func(p *world.Packet) {
			if commitsFile(p) && p.From == dying.name {
				p.Lost, sent = p.To != owner.name, true
			}
			p.Lost = p.Lost || p.Request.Scan != nil
		}
		s.on(dying, func(c *session) { _ = putOf("b", "first", -1)(c) }) // it gets no answer
		s.awaitOrFail(t, "the delete", func() bool { return sent })
		s.Run(10 * ms)
		s.kill(dying)
		s.do(t, owner, putOf("b", "second", 10))
		s.kill(owner)
		if err := s.try(s.nonOwners()[1], getOf("b", "first")); !errors.Is(err, object.ErrNoSuchKey) {
			t.Errorf("a quota of one file holds both: reading the first gives the error %v", err)
		}
	}
}

// One owner has the delete, a second has never had the file, and the count does not hear the third.
func TestADeleteMakesNoRoomBesideAnOwnerThatMissedTheFile(t *testing.T) {
	s := splitWithQuota(t, 0, 1, 0)
	s.do(t, s.nodes[0], putOf("b", "first", -1))
	s.Run(15 * time.Second)
	owners, dying, reader := s.config.Route(1).Last().Owners, s.nonOwners()[0], s.nonOwners()[1]
	lone, behind, unheard := s.node(owners[0]), s.node(owners[1]), s.node(owners[2])
	sent := false
	s.net.Meddle = func(p *world.Packet) {
		switch {
		case commitsFile(p) && p.From == dying.name:
			p.Lost, sent = p.To != lone.name, true
		case commitsFile(p) && !sent:
			p.Lost = p.To == behind.name
		default:
			p.Lost = p.Request.Scan != nil || p.Request.Count != nil && p.To == unheard.name
		}
	}
	s.do(t, reader, putOf("b", "first", 10))
	s.Run(15 * time.Second)
	s.on(dying, func(c *session) { _ = putOf("b", "first", -1)(c) }) // it gets no answer
	s.awaitOrFail(t, "the delete", func() bool { return sent })
	s.Run(10 * ms)
	s.kill(dying)
	s.do(t, lone, putOf("b", "second", 10))
	s.kill(lone)
	if err := s.try(reader, getOf("b", "first")); !errors.Is(err, object.ErrNoSuchKey) {
		t.Errorf("a quota of one file holds both: reading the first gives the error %v", err)
	}
}

// The holds' own route moves and forgets its tombstones, while the record is on its way to another route.
func TestAHoldOutlastsTheFloorOfItsRoute(t *testing.T) {
	s := splitWithQuota(t, 1, 1, 0)
	beside, apart := s.onEachRoute()
	before, sent := s.config.RouteOf(record.Key{Bucket: 1}), false
	owners := s.config.RouteOf(record.Key{Bucket: 1, Name: apart}).Last().Owners
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return owners.Has(n.id) })
	stalled, other := others[0], others[1]
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.Reply == nil && p.From == stalled.name {
			p.Delay, sent = p.Delay+time.Minute, true
		}
		p.Lost = sent && storesHolds(p) && p.Reply == nil && p.From == stalled.name
	}
	s.on(stalled, func(c *session) { _ = putOf("b", apart, 10)(c) }) // either may be refused
	s.awaitOrFail(t, "the commit", func() bool { return sent })
	s.commandAndRun(t, 45*time.Second, func(c *admin.Client) error {
		_, err := c.Move(api.Move{From: s.node(before.Last().Owners[0]).name, Replace: 3})
		return err
	})
	if s.config.Route(before.ID).Floor() <= before.Last().Num {
		t.Fatal("the floor has not risen")
	}
	_ = s.try(other, putOf("b", beside, 10))
	s.Run(time.Minute)
	if u := s.usageThrough(t, other); u.Files != 1 {
		t.Errorf("a quota of one file holds %d", u.Files)
	}
}

func TestAWriteThatEndsInDoubtKeepsItsRoom(t *testing.T) {
	s := splitWithQuota(t, 0, 1, 0)
	unsure, other := s.nonOwners()[0], s.nonOwners()[1]
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.Reply == nil && p.From == unsure.name {
			p.Delay += 2 * coord.Patience
		}
	}
	if err := s.try(unsure, putOf("b", "first", 10)); !errors.Is(err, coord.ErrIndeterminate) {
		t.Fatalf("the first write got the error %v", err)
	}
	s.Run(time.Second)
	s.do(t, other, putOf("b", "second", 10))
	s.Run(3 * coord.Patience)
	if u := s.usageThrough(t, other); u.Files != 1 {
		t.Errorf("a quota of one file holds %d", u.Files)
	}
}

// The bucket never has more than one file of its two. That is deleted from a route which has been weighed,
// and another is stored on a route which has not.
func TestAFileThatMovesBetweenRoutesCountsOnce(t *testing.T) {
	s := splitWithQuota(t, 1, 2, 0)
	from, to := s.onEachRoute()
	early := s.config.RouteOf(record.Key{Bucket: 1, Name: from})
	late := s.config.RouteOf(record.Key{Bucket: 1, Name: to})
	asker, mover := s.node(early.Last().Owners[0]), s.node(early.Last().Owners[1])
	s.do(t, mover, putOf("b", from, 10))
	s.Run(15 * time.Second)
	compared := false
	s.net.Meddle = func(p *world.Packet) {
		compared = compared || p.Request.Changes != nil
		weighs := compared && p.From == asker.name && p.Reply == nil && p.Request.Count != nil
		if weighs && p.Request.Count.Routes[0].Under.Route == late.ID {
			p.Delay += 500 * ms
		}
	}
	s.on(mover, func(c *session) {
		env.Sleep(mover.process, 100*ms)
		if err := cmp.Or(putOf("b", from, -1)(c), putOf("b", to, 10)(c)); err != nil {
			t.Error(err)
		}
	})
	s.do(t, asker, putOf("b", "new", 10))
}

// The borrower has only what is written during the loan, and nobody follows its log.
func TestAQuotaIsExactBesideAStandInWithAnOwnerDead(t *testing.T) {
	s := splitWithQuota(t, 0, 10, 0)
	stored, home := s.putNew(t, s.nodes[0], "before", 6), s.config.Route(1).Last().Owners
	s.commandAndRun(t, 8*time.Second, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: 1, In: time.Second, For: 50 * time.Second})
		return err
	})
	lent, through := s.config.Route(1).Last().Owners, s.nonOwners()[0]
	s.kill(s.node(lent[slices.IndexFunc(lent[:], home.Has)]))
	s.do(t, through, putOf("b", "before0", -1))
	stored += s.putNew(t, through, "lent", 10) - 1
	if stored != 10 {
		t.Errorf("a quota of 10 files took %d", stored)
	}
}

// Each life of the server spends its allowance on a record that is held up on its way.
func TestRestartsDoNotMultiplyAnAllowance(t *testing.T) {
	const limit, lives = 1_000_000, 12
	s := splitWithQuota(t, 0, 0, limit)
	crashing, other := s.nonOwners()[0], s.nonOwners()[1]
	s.net.Meddle = func(p *world.Packet) {
		if commitsFile(p) && p.Reply == nil && strings.HasPrefix(p.Request.Commit.Key.Name, "held") {
			p.Delay += time.Minute
		}
	}
	for life := range lives {
		s.do(t, crashing, putOf("b", "first", 1))
		s.on(crashing, func(c *session) { _ = putOf("b", fmt.Sprint("held", life), 1200)(c) }) // it gets no answer
		s.Run(50 * ms)
		s.kill(crashing)
		s.boot(crashing)
		s.awaitOrFail(t, "the boot", crashing.serving)
	}
	_ = s.try(other, putOf("b", "rest", limit-1)) // it may be refused
	s.Run(2 * time.Minute)
	if u := s.usageThrough(t, other); u.Bytes > limit+limit/100 {
		t.Errorf("a quota of %d bytes holds %d", limit, u.Bytes)
	}
}
