package sim

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/changes"
)

func (s *sim) tryPass(request api.Pass) (passed *api.Passed, err error) {
	n := s.nonOwners()[0]
	err = s.try(n, func(*session) (err error) {
		passed, err = n.changes.Pass(access.Caller{}, request)
		return err
	})
	return passed, err
}

// passOn runs a pass, and leaves its checkpoint in the request.
func (s *sim) passOn(t *testing.T, request *api.Pass) *api.Passed {
	t.Helper()
	passed, err := s.tryPass(*request)
	if err != nil {
		t.Fatal(err)
	}
	request.Checkpoint = passed.Checkpoint
	return passed
}

func TestEachBucketsChangesAreInOnePartition(t *testing.T) {
	const parts, buckets = 3, 20
	s := scripted(t, 4, time.Hour, "b0")
	requests := make([]api.Pass, parts)
	for part := range requests {
		requests[part] = api.Pass{Follow: api.Follow{Part: uint32(part), Parts: parts}, FromNow: true}
		s.passOn(t, &requests[part])
	}
	want, got := map[record.BucketID]int{}, map[record.BucketID]int{}
	for i := range buckets {
		name := fmt.Sprint("b", i)
		if i > 0 {
			s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket(name) })
		}
		s.do(t, s.nodes[0], putOf(name, "k", 1))
		want[s.config.BucketNamed(name).ID] = 1
	}
	for part := range requests {
		passed := s.passOn(t, &requests[part])
		if len(passed.Changes) == 0 || passed.Behind > 0 {
			t.Errorf("partition %d has %d changes, and %d routes behind", part, len(passed.Changes), passed.Behind)
		}
		for _, change := range passed.Changes {
			got[change.Bucket]++
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("the buckets' changes came so often: %v", got)
	}
}

func TestACheckpointFromAnotherHistoryIsRefused(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	request := api.Pass{FromNow: true}
	s.passOn(t, &request)
	s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket("later") })
	for name, edit := range map[string]func(*changes.Checkpoint){
		"has gone back":               func(c *changes.Checkpoint) { c.Config += 100 },
		"has gone back, and on again": func(c *changes.Checkpoint) { c.Hash = s.config.Hash },
	} {
		var c changes.Checkpoint
		_, err := c.UnmarshalMsg(request.Checkpoint)
		succeeds(t, err)
		edit(&c)
		edited, err := c.MarshalMsg(nil)
		succeeds(t, err)
		if _, err := s.tryPass(api.Pass{Checkpoint: edited}); !errors.Is(err, changes.ErrCheckpoint) {
			t.Errorf("the config %s, and a pass ends with %v", name, err)
		}
	}
	s.passOn(t, &request)
}

func TestACheckpointThatIsFullOfHintsStopsGrowingAndLosesNone(t *testing.T) {
	const files, full, bound = 3500, 2 << 20, 3 << 20
	s := scripted(t, 4, time.Hour, "b")
	request, owed := api.Pass{FromNow: true}, map[string]bool{}
	s.passOn(t, &request)
	for i := range files {
		name := fmt.Sprint(i, strings.Repeat("k", 1000))
		s.do(t, s.nodes[0], putOf("b", name, 1))
		owed[name] = true
	}
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Request.Query != nil }
	for range 40 {
		if passed := s.passOn(t, &request); passed.Behind == 0 || len(passed.Checkpoint) > bound {
			t.Fatalf("with no key read, %d routes are behind, and the checkpoint has %d bytes", passed.Behind, len(passed.Checkpoint))
		}
	}
	if len(request.Checkpoint) < full*9/10 {
		t.Fatalf("the checkpoint has only %d bytes", len(request.Checkpoint))
	}
	s.net.Meddle = func(*world.Packet) {}
	for passes, behind := 0, true; behind; passes++ {
		passed := s.passOn(t, &request)
		if passes == 100 || len(passed.Resync) > 0 {
			t.Fatalf("pass %d has not caught up, or asks for a resync: %v", passes, passed.Resync)
		}
		for _, change := range passed.Changes {
			delete(owed, change.Key)
		}
		behind = passed.Behind > 0
	}
	if len(owed) > 0 {
		t.Errorf("the route is resolved, and %d files have had no change", len(owed))
	}
}
