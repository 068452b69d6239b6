package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

// emptiedWithAnOwnerDown returns a bucket of tombstones, each page of which takes long to list.
func emptiedWithAnOwnerDown(t *testing.T) *bigFolder {
	f := newBigFolder(t, 4)
	f.store(0, 30_000, false)
	f.kill(f.node(f.config.Route(1).Last().Owners[0]))
	f.net.Meddle = func(p *world.Packet) {
		if p.Request.List != nil && p.Reply == nil {
			f.requests++
			p.Delay += 300 * ms
		}
	}
	return f
}

func TestABucketThatTakesLongToListIsDeleted(t *testing.T) {
	f := emptiedWithAnOwnerDown(t)
	f.do(t, f.outsider(), func(c *session) error { return c.DeleteBucket("b") })
}

func TestABucketThatTakesLongToListIsDeletedBesideAReader(t *testing.T) {
	for name, read := range map[string]func(*session) error{
		"HeadBucket": func(c *session) error { return c.HeadBucket("b") },
		"read":       func(c *session) error { _, err := c.Records.Get(coord.Named("b", "k"), true); return err },
		"listing": func(c *session) error {
			_, err := c.List("b", coord.Selection{Prefix: "none", Limit: 1})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := emptiedWithAnOwnerDown(t)
			n, reading := f.outsider(), true
			f.on(n, func(c *session) {
				for reading {
					if err := read(c); err != nil && !errors.Is(err, coord.ErrNoSuchBucket) {
						t.Errorf("the reader: %v", err)
					}
					env.Sleep(n.process, time.Second)
				}
			})
			f.do(t, n, deleteB)
			reading = false
		})
	}
}

func TestAPageCostsLittleWithAnOwnerDown(t *testing.T) {
	f := emptiedWithAnOwnerDown(t)
	f.do(t, f.outsider(), func(c *session) error {
		_, err := c.List("b", coord.Selection{Limit: 1})
		return err
	})
	var broken error
	if f.requests > 12 {
		broken = fmt.Errorf("one empty page took %d requests, since it read every tombstone", f.requests)
	}
	known.Bug(t, broken)
}

func TestACondemnedBucketAnswersWithoutTheControlPlane(t *testing.T) {
	s := scripted(t, 4, time.Hour, scratchBucket)
	condemned := false
	s.net.Meddle = func(p *world.Packet) {
		p.Lost = p.Request.Bucket != nil && p.Request.Bucket.Action == wire.DeleteBucket
		condemned = condemned || p.Lost
	}
	s.on(s.nodes[0], func(c *session) { _ = c.DeleteBucket(scratchBucket) })
	if !s.RunUntil(time.Minute, func() bool { return condemned }) {
		t.Fatal("the bucket was not condemned")
	}
	s.stopLedger()
	err := s.try(s.nodes[1], putOf(scratchBucket, "k", 10))
	if errors.Is(err, coord.ErrNoSuchBucket) {
		err = nil
	} else if err != nil && !errors.Is(err, coord.ErrUnavailable) {
		t.Fatal(err)
	}
	known.Bug(t, err)
}
