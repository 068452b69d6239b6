package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// beginDeleting starts a DeleteBucket of the scratch bucket, and returns before its request to close the bucket has arrived.
// The result is set when the call returns.
func (s *sim) beginDeleting(n *node) (result *error) {
	s.net.Meddle = delayClosing
	result = new(errors.New("the deletion has not returned"))
	s.on(n, func(c *session) { *result = c.DeleteBucket(scratchBucket) })
	s.Run(closeDelay / 2)
	return result
}

func (s *sim) awaitClosed(t *testing.T) {
	t.Helper()
	if !s.RunUntil(time.Minute, func() bool { return s.nodes[1].coord.Config().Route(1).Last().Closed }) {
		t.Fatal("the bucket was not closed")
	}
}

func TestAClosedBucketIsServedWithoutTheControlPlane(t *testing.T) {
	s := scripted(t, 4, time.Hour, scratchBucket)
	deletion := s.beginDeleting(s.nodes[0])
	s.do(t, s.nodes[1], putOf(scratchBucket, "saved", 50<<10))
	s.awaitClosed(t)
	s.stopLedger()
	began := s.Elapsed()
	for _, n := range s.nodes {
		s.do(t, n, getOf(scratchBucket, "saved"))
		s.do(t, n, putOf(scratchBucket, n.name, 50<<10))
		s.do(t, n, func(c *session) error {
			page, err := c.List(scratchBucket, coord.Selection{Prefix: n.name, Limit: 10})
			if err == nil && len(page.Files) != 1 {
				t.Errorf("%s lists %v", n.name, page.Files)
			}
			return err
		})
		if err := s.try(n, func(c *session) error { return c.CreateBucket(scratchBucket) }); !errors.Is(err, object.ErrBucketExists) {
			t.Errorf("creating the bucket again: %v", err)
		}
	}
	if took := s.Elapsed() - began; took > refusalLimit {
		t.Errorf("the requests took %v", took)
	}
	s.Run(time.Minute)
	if !errors.Is(*deletion, coord.ErrBucketNotEmpty) {
		t.Errorf("the deletion: %v", *deletion)
	}
}

// The deleter has seen an empty bucket, and is held up for longer than a write waits, but not until the bucket is reopened.
func TestAWriteDuringADeletionIsKeptOrRefused(t *testing.T) {
	for name, test := range map[string]struct {
		held                func(*wire.Request) bool
		wantWrite, wantDone error
	}{
		"before its verdict": {func(r *wire.Request) bool { return r.Query != nil }, nil, coord.ErrBucketNotEmpty},
		"after its verdict":  {func(r *wire.Request) bool { return r.Bucket != nil }, coord.ErrNoSuchBucket, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := scripted(t, 4, time.Hour, scratchBucket)
			deleter, writer := s.nodes[0], s.nodes[1]
			deletion := s.beginDeleting(deleter)
			s.awaitClosed(t)
			release := s.Elapsed() + 2500*ms
			s.net.Meddle = func(p *world.Packet) {
				if p.From == deleter.name && p.Reply == nil && test.held(p.Request) {
					p.Delay += max(release-s.Elapsed(), 0)
				}
			}
			written := s.try(writer, putOf(scratchBucket, "k", 10))
			s.Run(time.Minute)
			if !errors.Is(written, test.wantWrite) || !errors.Is(*deletion, test.wantDone) {
				t.Errorf("the write: %v; the deletion: %v", written, *deletion)
			}
			if err := s.try(deleter, getOf(scratchBucket, "k")); !errors.Is(err, test.wantWrite) {
				t.Errorf("reading the file: %v", err)
			}
		})
	}
}
