package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/server/coord"
)

// NoSuchBucket would say that nothing was stored, of a file that somebody has read.
func TestAWriteThatWasSeenBeforeItsBucketWentStaysInDoubt(t *testing.T) {
	s := scripted(t, 5, time.Hour, "b")
	var writer, other *node
	for _, n := range s.nodes {
		if !s.config.Route(1).Last().Owners.Has(s.config.ServerNamed(n.name).ID) {
			writer, other = n, writer
		}
	}
	sent := false
	s.net.Meddle = func(p *world.Packet) {
		ours := p.Request.From.Server == s.config.ServerNamed(writer.name).ID
		sent = sent || ours && p.Request.Commit != nil
		p.Lost = p.Lost || ours && sent && (p.Request.Query != nil || p.Request.Commit != nil && p.Reply != nil)
	}
	var put error
	ended := false
	s.on(writer, func(c *session) { put, ended = putOf("b", "k", 10)(c), true })
	s.Run(100 * ms)
	s.do(t, other, getOf("b", "k"))
	s.do(t, other, putOf("b", "k", -1))
	s.do(t, other, deleteB)
	s.RunUntil(time.Minute, func() bool { return ended })
	if !errors.Is(put, coord.ErrIndeterminate) || !errors.Is(put, coord.ErrNoSuchBucket) {
		t.Errorf("a write that was read has ended with: %v", put)
	}
}

// The write's record reaches its owners only once the bucket has gone, so none of them has stored it.
func TestAWriteThatEveryOwnerRefusesLearnsThatItsBucketHasGone(t *testing.T) {
	s := newUnversionedScene(t)
	s.block(commits().from(s.n))
	end := s.begin(saveK("racing", nil))
	s.do(t, s.other, deleteB)
	outcome := only(t, coord.ErrNoSuchBucket, end())
	if outcome == nil {
		t.Fatal("the write has succeeded in a bucket that has gone")
	}
	if !errors.Is(outcome, coord.ErrIndeterminate) {
		outcome = nil
	}
	known.Bug(t, outcome)
}
