package admission_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

// harmOf floods a calm server. It returns an error if the others' p98, over a span that begins after a lead, has risen by over a half.
func harmOf(t *testing.T, flood func(*server), lead, span time.Duration) error {
	return harmBeyond(t, 1.5, flood, lead, span)
}

func harmBeyond(t *testing.T, times float64, flood func(*server), lead, span time.Duration) error {
	s, others := newServer(t), reads(0, 100)
	s.offer(others, 0.1)
	s.run(10 * second)
	calm := others.wait(0.98)
	flood(s)
	s.run(lead)
	s.measure(span, others)
	if others.refused > 0 {
		t.Errorf("%d of the others' calls were refused", others.refused)
	}
	if others.wait(0.98).Seconds() > times*calm.Seconds() {
		return fmt.Errorf("the others' p98 has risen from %v to %v", calm, others.wait(0.98))
	}
	return nil
}

func TestASettledFloodOfSmallCallsHarmsNoOtherBucket(t *testing.T) {
	for _, buckets := range []int{1, 4, 12} {
		if err := harmOf(t, func(s *server) { s.crowd(reads(1000, buckets), 256) }, second, 10*second); err != nil {
			t.Errorf("from %d buckets: %v", buckets, err)
		}
	}
}

func TestAFloodOfSmallCallsHarmsNoOtherBucketInItsFirstSecond(t *testing.T) {
	known.Bug(t, harmOf(t, func(s *server) { s.crowd(reads(1000, 1), 3000) }, 0, second))
}

func downloads(s *server) {
	s.crowd(&team{Call: admission.Call{Line: 1000, Work: admission.Read}, more: 9, lines: 1}, 32)
}

// A download's size is not known at its turn, so a whole crowd of them starts before it is seen to be a surge.
func TestAFloodHarmsNoOtherBucketInItsFirstSecond(t *testing.T) {
	known.Bug(t, harmBeyond(t, 2, downloads, 0, second))
}

// A small call that falls in behind one download waits for each of its steps, however few of them run.
func TestAFloodOfDownloadsHarmsOtherBucketsNoMoreThanSmallCallsDo(t *testing.T) {
	if err := harmBeyond(t, 2, downloads, 3*second, 5*second); err != nil {
		t.Error(err)
	}
	known.Bug(t, harmOf(t, downloads, 3*second, 5*second))
}

func TestNoKindOfFloodOfSmallCallsHarmsOtherBuckets(t *testing.T) {
	for name, flood := range map[string]func(*server){
		"more than fits":       func(s *server) { s.offer(reads(1000, 1), 2) },
		"thousands of clients": func(s *server) { s.crowd(reads(1000, 1), 3000) },
		"in bursts": func(s *server) {
			bursts := reads(1000, 1)
			s.Go(func() {
				for ; ; env.Sleep(s, 150*time.Millisecond) {
					s.burst(bursts, 90)
				}
			})
		},
	} {
		if err := harmOf(t, flood, 3*second, 10*second); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func (s *server) burst(by *team, calls int) {
	for range calls {
		s.Go(func() { s.call(by) })
	}
}

// halve takes half of the core away for a while.
func (s *server) halve(lasts time.Duration) {
	s.Go(func() {
		for range lasts / unit {
			s.freeAt = max(s.freeAt, s.Elapsed()) + unit/2
			env.Sleep(s, unit)
		}
	})
}

// Unlike in a pause, calls go on arriving at the gate.
func TestAStallRefusesNothingOfALoadThatFits(t *testing.T) {
	for name, c := range map[string]struct {
		load  float64
		stall func(*server)
	}{
		"a second":            {0.7, func(s *server) { s.freeAt = s.Elapsed() + second }},
		"half speed":          {0.7, func(s *server) { s.halve(2 * second) }},
		"long, at light load": {0.035, func(s *server) { s.freeAt = s.Elapsed() + 5*second }},
	} {
		t.Run(name, func(t *testing.T) {
			s, load := newServer(t), reads(0, 200)
			s.offer(load, c.load)
			s.run(3 * second)
			if load.refused > 0 {
				t.Fatalf("%d were refused before the stall", load.refused)
			}
			c.stall(s)
			s.run(10 * second)
			if load.refused > 0 {
				t.Errorf("%d were refused", load.refused)
			}
		})
	}
}

func TestAnOverloadIsRefusedInItsFirstSecondAndKeepsWaitsShort(t *testing.T) {
	s, load := newServer(t), reads(0, 8)
	s.offer(load, 0.7)
	s.run(3 * second)
	s.offer(load, 1.3)
	s.measure(second, load)
	if load.refused == 0 {
		t.Error("nothing was refused in the first second")
	}
	s.measure(5*second, load)
	if wait := load.wait(0.99); wait > 110*time.Millisecond {
		t.Errorf("the p99 of the next five was %v", wait)
	}
}

func TestNothingIsRefusedOnceAnOverloadHasEnded(t *testing.T) {
	s, load := newServer(t), reads(0, 8)
	s.offer(load, 0.7)
	s.Go(func() {
		for range 3 * capacity {
			s.burst(load, 1)
			env.Sleep(s, unit)
		}
	})
	s.run(6 * second) // the last refusals come late
	refused := load.refused
	s.freeAt = s.Elapsed() + second/2
	s.measure(5*second, load)
	if refused == 0 || load.refused > 0 {
		t.Errorf("%d were refused in the overload, and %d in a stall after it", refused, load.refused)
	}
}

// The server sees only a window of the calls, and so a queue that keeps its length.
func TestAnOverloadIsRefusedThoughItWaitsInAGateway(t *testing.T) {
	s, load := newServer(t), reads(0, 500)
	s.window = turns.New(s, turns.Options{Fits: turns.Width(128), MostWaiters: math.MaxInt})
	s.offer(load, 0.7)
	s.run(3 * second)
	s.freeAt = s.Elapsed() + second
	s.run(5 * second)
	if load.refused > 0 {
		t.Errorf("%d were refused for a stall", load.refused)
	}
	s.offer(load, 0.55)
	s.run(4 * second)
	s.measure(5*second, load)
	if load.share(5*second) < 0.95 || load.wait(0.99) > second/2 {
		t.Errorf("%.2f of capacity was served, and calls waited %v", load.share(5*second), load.wait(0.99))
	}
}

func TestSlightAndHeavyOverloadsAreShed(t *testing.T) {
	for offered, buckets := range map[float64]int{1.1: 8, 2: 1, 3: 3000} {
		s, load := newServer(t), reads(0, buckets)
		s.offer(load, offered)
		s.run(8 * second)
		s.measure(3*second, load)
		if load.refused == 0 || load.share(3*second) < 0.99 || load.wait(0.99) > second/2 {
			t.Errorf("at %v of capacity, %d were refused, and %.2f served with a p99 of %v", offered, load.refused, load.share(3*second), load.wait(0.99))
		}
	}
}

func TestAServerThatServesNothingHoldsABoundedQueue(t *testing.T) {
	const calls, mostWaiters, started = 20_000, 16_384, 8
	s, load := newServer(t), reads(0, 200)
	s.freeAt = time.Hour
	s.burst(load, calls)
	s.run(5 * second)
	if held := calls - load.refused; held > mostWaiters+started {
		t.Errorf("it holds %d calls", held)
	}
	s.run(20 * second)
	if held := calls - load.refused; held > started {
		t.Errorf("it still holds %d calls", held)
	}
}

func TestBucketsShareTheWorkEqually(t *testing.T) {
	s, small, large := newServer(t), reads(0, 1), reads(1, 1)
	small.Work, large.Work = 2, 10
	s.crowd(small, 400)
	s.crowd(large, 100)
	s.run(5 * second)
	s.measure(5*second, small, large)
	if ratio := small.share(5*second) / large.share(5*second); ratio < 0.96 || ratio > 1.04 {
		t.Errorf("small calls had %.2f times the work of large ones", ratio)
	}
}
