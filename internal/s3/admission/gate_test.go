package admission_test

import (
	"math"
	"testing"
	"time"

	"baton.example/baton/internal/s3/admission"
)

const second = time.Second

func TestRequestsThatWaitForAStarvedPeerDoNotShutOutTheRest(t *testing.T) {
	s, load := newServer(t), reads(0, 500)
	s.peers = func() time.Duration { return s.w.Between(0, second) }
	s.offer(load, 0.8)
	s.run(10 * second)
	if load.refused > 0 || load.wait(1) > steps*second {
		t.Errorf("beside an idle core, %d were refused and one waited %v", load.refused, load.wait(1))
	}
}

func TestAnOverloadIsRefusedEvenlyAndTheRestServedPromptly(t *testing.T) {
	for _, offered := range []float64{1.25, 2} {
		s, small, large := newServer(t), reads(0, 500), reads(0, 500)
		small.more, large.Work = 9, 12
		s.offer(small, offered*0.75)
		s.offer(large, offered*0.25)
		s.run(5 * second)
		s.measure(10*second, small, large)
		if served := small.share(10*second) + large.share(10*second); served < 0.95 {
			t.Errorf("at %v of capacity, %.2f was served", offered, served)
		}
		if wait := max(small.wait(0.99), large.wait(0.99)); wait > second/2 {
			t.Errorf("at %v of capacity, served calls waited %v", offered, wait)
		}
		if math.Abs(small.refusedShare()-large.refusedShare()) > 0.05 {
			t.Errorf("%.2f of the small calls were refused, and %.2f of the large", small.refusedShare(), large.refusedShare())
		}
	}
}

func TestUnderOverloadABucketWithinItsShareIsNotRefused(t *testing.T) {
	s, busy, quiet := newServer(t), reads(0, 4), reads(4, 1)
	s.offer(busy, 2)
	s.offer(quiet, 0.1)
	s.run(10 * second)
	if busy.refused == 0 || quiet.refused > 0 || quiet.wait(0.99) > 50*time.Millisecond {
		t.Errorf("the quiet bucket had %d refused and waited %v, and the others had %d refused", quiet.refused, quiet.wait(0.99), busy.refused)
	}
}

func TestABacklogThatDrainsSlowlyIsWaitedOut(t *testing.T) {
	s, load := newServer(t), reads(0, 500)
	s.offer(load, 0.93)
	s.run(3 * second)
	s.Pause()
	s.run(2 * second)
	for range 2 * capacity { // they have lain in the sockets
		s.Go(func() { s.call(load) })
	}
	s.Resume()
	s.run(40 * second)
	refused := load.refused
	s.measure(second, load)
	if refused > 0 || load.wait(0.5) > 50*time.Millisecond {
		t.Errorf("%d were refused of a load that fits, and calls still wait %v", refused, load.wait(0.5))
	}
}

func TestThousandsOfClientsThatFillTheCoresAreOnlyKeptWaiting(t *testing.T) {
	s, load := newServer(t), reads(0, 1)
	s.crowd(load, 4000)
	s.run(10 * second)
	if load.refused > 0 || load.share(10*second) < 0.95 {
		t.Errorf("%d were refused, and %.2f of capacity served", load.refused, load.share(10*second))
	}
}

func TestAReservationPassesABacklogOfWritesAndIsRefusedInTheirPlace(t *testing.T) {
	s, writes, reservations := newServer(t), reads(0, 1), reads(0, 1)
	writes.Work, writes.Begun, reservations.Reserves = admission.Write, true, true
	s.crowd(writes, 1000)
	s.offer(reservations, 0.02)
	s.run(5 * second)
	if reservations.refused > 0 || reservations.wait(1) > 50*time.Millisecond {
		t.Errorf("behind a backlog, %d reservations were refused and one waited %v", reservations.refused, reservations.wait(1))
	}
	s.offer(writes, 1)
	s.run(2 * second)
	s.measure(2*second, reservations)
	if len(reservations.waits) > 0 {
		t.Errorf("under overload, %d reservations were granted", len(reservations.waits))
	}
}

func TestClientsThatRetryAtOnceAreHeldBack(t *testing.T) {
	s, load, hasty := newServer(t), reads(0, 1), reads(0, 1)
	s.offer(load, 1.1)
	s.run(5 * second)
	s.crowd(hasty, 1000)
	s.measure(5*second, hasty)
	if hasty.refused == 0 || hasty.refused > 5*capacity/2 {
		t.Errorf("they were refused %d times", hasty.refused)
	}
}

func TestAFloodGetsWhatIsSpareAndDoesNotDoubleTheOthersWaits(t *testing.T) {
	for name, flood := range map[string]*team{
		"small calls":     reads(1000, 1),
		"several buckets": reads(1000, 4),
		"of a known team": reads(0, 1),
		"of larger calls": {Call: admission.Call{Line: 1000, Work: 4}, lines: 1},
	} {
		s, others := newServer(t), reads(0, 100)
		s.offer(others, 0.1)
		s.run(10 * second)
		calm := others.wait(0.98)
		s.crowd(flood, 256/int(flood.Work))
		s.run(second / 5)
		for _, span := range []time.Duration{second, 40 * second} {
			s.measure(span, others, flood)
			if others.wait(0.98) > 2*calm || flood.refused > 0 || flood.share(span) < 0.25 {
				t.Errorf("%s: over %v, the others' waits went from %v to %v. The flood had %.2f of capacity, and %d refused",
					name, span, calm, others.wait(0.98), flood.share(span), flood.refused)
			}
		}
	}
}

func TestALoadThatSuddenlyComesAndFitsIsServedInFull(t *testing.T) {
	for _, rerouted := range []bool{false, true} {
		s, others, sudden := newServer(t), reads(0, 100), reads(1000, 1)
		sudden.Rerouted = rerouted
		s.offer(others, 0.1)
		s.run(10 * second)
		s.offer(sudden, 0.75)
		s.run(25 * second)
		if sudden.refused > 0 || rerouted && sudden.wait(1) > 50*time.Millisecond {
			t.Errorf("with its route (%v), it had %d refused, and waited %v", rerouted, sudden.refused, sudden.wait(1))
		}
		s.measure(second, sudden)
		if sudden.wait(1) > 50*time.Millisecond {
			t.Errorf("with its route (%v), it still waited %v", rerouted, sudden.wait(1))
		}
	}
}

func TestABucketThatIsAloneGetsEveryCore(t *testing.T) {
	s, earlier, alone := newServer(t), reads(0, 100), reads(1000, 1)
	for range 5 * capacity {
		s.Go(func() { s.call(earlier) })
	}
	s.run(7 * second)
	s.crowd(alone, 64)
	s.run(2 * second)
	if got := alone.share(2 * second); got < 0.95 {
		t.Errorf("it had %.2f of capacity", got)
	}
}
