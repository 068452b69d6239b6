package admission_test

import (
	"testing"
	"time"

	"baton.example/baton/internal/sys/env"
)

// busyPeers makes each step a round trip to peers that serve a share of the capacity, in order of arrival.
// One that takes too long is sent again, and its work is wasted.
func (s *server) busyPeers(share float64) {
	const timeout = 2 * second
	var freeAt time.Duration
	s.peers = func() time.Duration {
		for {
			freeAt = max(freeAt, s.Elapsed()) + time.Duration(float64(unit)/steps/share)
			took := freeAt - s.Elapsed()
			env.Sleep(s, min(took, timeout))
			if took < timeout {
				s.roundTrip = took
				return 0
			}
		}
	}
}

func TestCallsThatStartCanFinishThoughThePeersAreOverloaded(t *testing.T) {
	const peers = 0.05
	s, busy, quiet := newServer(t), reads(0, 3), reads(3, 1)
	s.busyPeers(peers)
	s.crowd(quiet, 1)
	for range 20 {
		s.crowd(busy, 50)
		s.run(second)
	}
	s.measure(30*second, busy, quiet)
	if served := (busy.share(30*second) + quiet.share(30*second)) / peers; served < 0.8 || quiet.wait(1) > 5*second {
		t.Errorf("%.2f of the peers' capacity was served, and the quiet bucket waited %v", served, quiet.wait(1))
	}
}

func TestLateAnswersHoldBackCallsOnlyWhileTheyLast(t *testing.T) {
	s, load := newServer(t), reads(0, 500)
	s.offer(load, 0.8)
	s.run(3 * second)
	s.roundTrip = 2 * second
	s.run(second * 9 / 10)
	s.roundTrip = 0
	s.run(2 * second)
	if load.wait(1) > 50*time.Millisecond {
		t.Errorf("after a stall's late answers, a call waited %v", load.wait(1))
	}
	s.roundTrip = 2 * second
	s.run(5 * second)
	s.roundTrip = 0
	s.run(10 * second)
	s.measure(second, load)
	if load.refused > 0 || load.wait(0.5) > 50*time.Millisecond {
		t.Errorf("once the peers had recovered, %d were refused and calls waited %v", load.refused, load.wait(0.5))
	}
}
