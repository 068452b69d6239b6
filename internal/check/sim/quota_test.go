package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/object"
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
	s := scripted(t, 6, time.Hour, "b")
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
	s.do(t, n, func(c *object.Service) (err error) { u, err = c.Usage("b"); return err })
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
		} else if !errors.Is(err, object.ErrOverQuota) {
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
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Request.Measure != nil && s.Now().Before(slowUntil) }
	if err := s.try(n, putOf("b", "more", 10)); !errors.Is(err, object.ErrOverQuota) {
		t.Errorf("a second file got the error %v", err)
	}
}

// A replacement that is no larger claims no room. Its file shrinks before it lands, and another takes what that frees.
func TestRacingOverwritesKeepToTheQuota(t *testing.T) {
	const size, limit = 10_000, 15_000
	s := splitWithQuota(t, 0, 0, limit)
	others := s.nonOwners()
	shrinker, replacer, quick := others[0], others[1], others[2]
	s.do(t, quick, putOf("b", "a", size))
	delays := map[string]time.Duration{shrinker.name: 30 * ms, replacer.name: 150 * ms}
	s.net.Meddle = func(p *world.Packet) {
		if p.Request.Commit != nil && p.Reply == nil {
			p.Delay += delays[p.From]
		}
	}
	// Any of these may be refused.
	s.on(shrinker, func(c *object.Service) { _ = putOf("b", "a", 1)(c) })
	s.Run(15 * ms)
	s.on(replacer, func(c *object.Service) { _ = putOf("b", "a", size)(c) })
	s.Run(50 * ms)
	_ = s.try(quick, putOf("b", "b", size))
	s.Run(5 * time.Second)
	var broken error
	if u := s.usageThrough(t, quick); u.Bytes > limit+limit/100 {
		broken = fmt.Errorf("a quota of %d bytes holds %d", limit, u.Bytes)
	}
	known.Bug(t, broken)
}

// Its claim lapses while its commit is on the way, and another write takes the room.
func TestAWriteThatStallsKeepsToTheQuota(t *testing.T) {
	s := splitWithQuota(t, 0, 1, 0)
	stalled, other := s.nonOwners()[0], s.nonOwners()[1]
	sent := false
	s.net.Meddle = func(p *world.Packet) {
		if p.Request.Commit != nil && p.Reply == nil && p.From == stalled.name {
			p.Delay, sent = p.Delay+5*time.Second, true
		}
	}
	s.on(stalled, func(c *object.Service) { _ = putOf("b", "first", 10)(c) }) // either may be refused
	s.awaitOrFail(t, "the commit", func() bool { return sent })
	stalled.process.Pause()
	s.Run(4 * time.Second)
	_ = s.try(other, putOf("b", "second", 10))
	s.Run(5 * time.Second)
	var broken error
	if u := s.usageThrough(t, other); u.Files > 1 {
		broken = fmt.Errorf("a quota of one file holds %d", u.Files)
	}
	known.Bug(t, broken)
}
