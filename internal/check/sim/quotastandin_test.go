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
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/quota"
)

// fullBesideAFormerOwner fills a quota of ten files, and moves the route. One of the new owners dies before it has
// pulled. So those that have left keep their records and their cursors, and one of them becomes the stand-in.
func fullBesideAFormerOwner(t *testing.T) (s *sim, standIn *node, keepers []*node) {
	const replace = 2
	settings := config.Settings{RenewEvery: time.Hour, ReplaceAfter: time.Hour, StandInAfter: 10 * time.Second}
	s = scriptedWith(t, config.Copies+replace, settings, "b").splitWithQuota(t, 0, 10, 0)
	s.putNew(t, s.nodes[0], "old", 10)
	s.Run(15 * time.Second)
	before := s.config.Route(1).Last().Owners
	s.commandAndRun(t, 0, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: replace, In: time.Second})
		return err
	})
	s.awaitOrFail(t, "the move", func() bool { return s.config.Route(1).Last().Owners != before })
	home := s.config.Route(1).Last().Owners
	dead := slices.IndexFunc(home[:], func(id config.ServerID) bool { return !before.Has(id) })
	s.kill(s.node(home[dead]))
	keepers = []*node{s.node(home[(dead+1)%3]), s.node(home[(dead+2)%3])}
	s.Run(3 * time.Second)
	s.do(t, keepers[0], putOf("b", "old0", -1))
	s.do(t, keepers[0], putOf("b", "missed", 10))
	s.awaitOrFail(t, "a stand-in", func() bool { return s.config.Route(1).IsLent() })
	s.Run(aWhile)
	lent := s.config.Route(1).Last().Owners
	return s, s.node(lent[slices.IndexFunc(lent[:], func(id config.ServerID) bool { return !home.Has(id) })]), keepers
}

// The stand-in has a cursor in one keeper's log alone. Its own log grows fastest, so it seems to be the least behind.
func TestAFullBucketIsCountedThoughItsStandInHasOldRecords(t *testing.T) {
	s, standIn, keepers := fullBesideAFormerOwner(t)
	stayed := slices.IndexFunc(keepers, func(n *node) bool { return s.config.Route(1).Windows[0].Owners.Has(n.id) })
	s.lengthenLog(t, standIn, keepers[stayed])
	s.do(t, keepers[0], putOf("b", "old1", -1))
	if stored := s.putNew(t, keepers[0], "new", 3); stored != 1 {
		t.Errorf("room for one file took %d", stored)
	}
}

// lengthenLog writes to another bucket, which one server owns and another does not.
func (s *sim) lengthenLog(t *testing.T, of, notOf *node) {
	for i := range 20 {
		name := fmt.Sprint("other", i)
		s.do(t, of, func(c *session) error { return c.CreateBucket(name) })
		owners := s.config.RouteOf(record.Key{Bucket: s.config.BucketNamed(name).ID}).Last().Owners
		if owners.Has(of.id) && !owners.Has(notOf.id) {
			for range 100 {
				s.do(t, of, putOf(name, "k", 1000))
			}
			return
		}
	}
	t.Fatal("no new bucket has the owners that the script needs")
}

// Nobody reads a stand-in's log, and a read that hears both keepers does not meet the delete either.
func TestAFullBucketIsCountedThoughItsStandInHasALoneDelete(t *testing.T) {
	s, standIn, keepers := fullBesideAFormerOwner(t)
	dying := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.up() && slices.Contains(s.nonOwners(), n) })]
	s.net.Meddle = func(p *world.Packet) { p.Lost = commits().from(dying).notTo(standIn)(p) }
	s.on(dying, func(c *session) { _ = putOf("b", "old1", -1)(c) }) // it gets no answer
	s.Run(100 * ms)
	s.kill(dying)
	if err := s.try(keepers[0], putOf("b", "new", 10)); err != nil && !errors.Is(err, quota.ErrOverQuota) {
		t.Error(err)
	}
}
