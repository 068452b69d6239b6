package gateway

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/sys/cores"
)

// backlog is a queue that is full, and whose passes the test ends one by one.
type backlog struct {
	*queue
	passes chan struct{}

	mu      sync.Mutex
	started []string
}

func withBacklog(t *testing.T, perPass int, test func(*testing.T, *backlog)) {
	synctest.Test(t, func(t *testing.T) {
		b := &backlog{passes: make(chan struct{})}
		b.queue = newQueue(perPass, func() { <-b.passes })
		defer close(b.passes)
		for range perPass {
			if err := b.await(sendLane, 0, nil); err != nil {
				t.Fatal(err)
			}
		}
		test(t, b)
	})
}

// add queues a call for each letter. Those of the clients that have left are capitals.
func (b *backlog) add(l lane, waited time.Duration, names string) {
	for name := range strings.SplitSeq(names, "") {
		go func() {
			if b.await(l, waited, func() bool { return name != strings.ToLower(name) }) == nil {
				b.mu.Lock()
				defer b.mu.Unlock()
				b.started = append(b.started, name)
			}
		}()
		synctest.Wait()
	}
}

// nextPassStarts takes the calls in alphabetical order.
func (b *backlog) nextPassStarts(t *testing.T, want string) {
	t.Helper()
	b.passes <- struct{}{}
	synctest.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	slices.Sort(b.started)
	if got := strings.Join(b.started, ""); got != want {
		t.Errorf("the pass started %q, want %q", got, want)
	}
	b.started = nil
}

func TestABacklogStartsInOrderAndNoFasterThanThePasses(t *testing.T) {
	withBacklog(t, 2, func(t *testing.T, b *backlog) {
		b.add(readLane, 0, "abcde")
		b.nextPassStarts(t, "ab")
		if !b.behind.Load() || b.length() != 3 {
			t.Error("a gateway with a backlog is not behind")
		}
		b.nextPassStarts(t, "cd")
		b.nextPassStarts(t, "e")
		if b.behind.Load() {
			t.Error("it stays behind")
		}
	})
}

func TestReservationsGoAheadOfABacklogAndStarveNoOtherCalls(t *testing.T) {
	withBacklog(t, 8, func(t *testing.T, b *backlog) {
		b.add(readLane, 0, "abcdef")
		b.add(sendLane, 0, "ghijkl")
		b.add(reserveLane, 0, "mnopqrst")
		b.nextPassStarts(t, "agmnopqr")
		b.nextPassStarts(t, "bcdhijst")
	})
}

func TestLateWritesMakeNoOtherLateAndStillGetTheirTurn(t *testing.T) {
	withBacklog(t, 2, func(t *testing.T, b *backlog) {
		b.add(reserveLane, 0, "a")
		time.Sleep(time.Second)
		b.add(reserveLane, time.Second, "b")
		b.add(reserveLane, 0, "cd")
		b.nextPassStarts(t, "cd")
		b.nextPassStarts(t, "ab")
	})
}

func TestForEachClientThatHasLeftTheNewestCallGoesFirst(t *testing.T) {
	withBacklog(t, 3, func(t *testing.T, b *backlog) {
		b.add(readLane, 0, "ABcdefgh")
		b.nextPassStarts(t, "cgh")
		b.nextPassStarts(t, "def")
	})
}

func TestEveryCallOfACrowdGetsItsTurn(t *testing.T) {
	q := newQueue(8, cores.NewPass())
	var calls sync.WaitGroup
	for i := range 10000 {
		calls.Go(func() {
			if err := q.await(lane(i)%lanes, 0, func() bool { return false }); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}
