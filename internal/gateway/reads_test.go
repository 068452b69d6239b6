package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/sys/turns"
)

const width = 16

func graceOf(grace time.Duration) func() time.Duration { return func() time.Duration { return grace } }

func TestTheLongerAGatewaysLinkStallsTheFewerReadsItHasOnIt(t *testing.T) {
	for grace, want := range map[time.Duration]int{0: 2048, 250 * time.Millisecond: 512, time.Second: 128, time.Minute: 64} {
		w, started := newReadWindow(2048, graceOf(grace)), 0
		for w.TryEnter(&turns.Turn{Work: 1}) {
			started++
		}
		if started != want {
			t.Errorf("with a grace of %v, %d reads start, want %d", grace, started, want)
		}
	}
}

func TestOnlySoManyReadsAwaitAnswersAndNoneCountsForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, answers := newReadWindow(width, graceOf(0)), make(chan func(), 100)
		for range 2*width + 1 {
			go func() {
				if answered, err := w.enter(t.Context(), "b", false); err == nil {
					answers <- answered
				}
			}()
		}
		expect := func(started, waiting int) {
			t.Helper()
			synctest.Wait()
			if len(answers) != started || w.Load().Waiters != waiting {
				t.Fatalf("%d have started, want %d: %+v", len(answers), started, w.Load())
			}
		}
		expect(width, width+1)
		left, leave := context.WithCancel(t.Context())
		leave()
		if _, err := w.enter(left, "b", false); !errors.Is(err, turns.ErrCancelled) {
			t.Errorf("a read whose client has left got %v", err)
		}
		(<-answers)()
		expect(width, width)
		time.Sleep(readLease)
		expect(2*width, 0)
	})
}

// overloadWithReads sends twice what the servers answer, and a few reads of a quiet bucket. It returns the longest of the last waits.
func overloadWithReads(t *testing.T, behind bool, grace time.Duration) (wait time.Duration, refused int32) {
	const reads = 5000
	w, waits := newReadWindow(width, graceOf(grace)), make([]time.Duration, reads)
	var all sync.WaitGroup
	var refusals atomic.Int32
	for i := range reads {
		all.Go(func() {
			began, bucket := time.Now(), "busy"
			if i%50 == 0 {
				bucket = "quiet"
			}
			if answered, err := w.enter(t.Context(), bucket, behind); err == nil {
				defer answered()
				waits[i] = time.Since(began)
				time.Sleep(2 * width * time.Millisecond)
			} else if bucket == "quiet" {
				t.Errorf("the quiet bucket got %v", err)
			} else {
				refusals.Add(1)
			}
		})
		time.Sleep(time.Millisecond)
	}
	all.Wait()
	return slices.Max(waits[reads-500:]), refusals.Load()
}

func TestAnOverloadOfReadsIsRefusedThoughItWaitsInTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if wait, refused := overloadWithReads(t, false, 0); wait > time.Second || refused > 2500 {
			t.Errorf("a read was sent after %v, and %d were refused", wait, refused)
		}
	})
}

func TestAGatewayThatIsSlowItselfRefusesNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, whileBehind := overloadWithReads(t, true, 0)
		_, withGrace := overloadWithReads(t, false, time.Second)
		if whileBehind+withGrace > 0 {
			t.Errorf("it refused %d while behind, and %d with a grace", whileBehind, withGrace)
		}
	})
}
