package admission

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

func TestAFloodHarmsNoOtherBucketInItsFirstSecond(t *testing.T) {
	noisy, quiet := &team{first: 1, buckets: 1}, everyone(0.1)
	m := newModel(noisy, quiet)
	p98 := func() float64 {
		slices.Sort(quiet.waits)
		return quiet.waits[len(quiet.waits)*98/100].Seconds()
	}
	m.run(3 * second)
	alone := p98()
	noisy.clients = 3000
	m.run(second)
	var broken error
	if rise := p98() / alone; rise > harm {
		broken = fmt.Errorf("the others' p98 has risen %.1f times", rise)
	}
	known.Bug(t, broken)
}

// 70% of a cluster's capacity takes over 90% of its cores. The backlog of a boundary then drains, but so slowly that it
// passes for a standing queue.
func TestABacklogThatDrainsSlowlyIsWaitedOut(t *testing.T) {
	load := everyone(0.93 * 0.1)
	m := newModel(load)
	m.speed = 0.1
	m.run(10 * second)
	if load.refused > 0 || m.longestQueue > 0 {
		t.Fatalf("before the stall, %d were refused and up to %d waited", load.refused, m.longestQueue)
	}
	m.speed = 0
	m.run(2 * second)
	refused := load.refused
	m.speed = 0.1
	m.run(40 * second)
	if m.waiting() > 0 {
		t.Fatalf("%d still wait", m.waiting())
	}
	var broken error
	refused += load.refused
	if refused > 0 {
		broken = fmt.Errorf("%d requests were refused, of a load that fits", refused)
	}
	known.Bug(t, broken)
}

// A request keeps its turn while it waits for a starved peer, unless it is far slower than the mean. So such requests fill
// the lane of a server with idle cores. The weight and the usual wait are those of one server of sixty at the target.
func TestRequestsThatWaitForAStarvedPeerDoNotShutOutTheRest(t *testing.T) {
	const usual, starved = 35 * time.Millisecond, 500 * time.Millisecond
	load, starvedShare := everyone(0.3), 0.0
	m := newModel(load)
	load.peers = func() time.Duration {
		mean := usual
		if m.rng.Float64() < starvedShare {
			mean = starved
		}
		return mean/2 + time.Duration(m.rng.Int64N(int64(mean)))
	}
	m.run(3 * second)
	if m.longestQueue > 0 {
		t.Fatalf("with no starved peer, up to %d waited", m.longestQueue)
	}
	starvedShare = 1.0 / 3
	m.run(30 * second)
	var broken error
	if load.refused > 0 {
		broken = fmt.Errorf("at 30%% of its capacity, the server refused %d requests and served %d", load.refused, len(load.waits))
	}
	known.Bug(t, broken)
}

// A gateway that has just learnt its routes sends a bucket's steady load to the bucket's owners alone.
func TestASteadyBucketThatArrivesWithNoMoveIsNoFlood(t *testing.T) {
	busy := &team{first: 1, buckets: 1}
	m := newModel(busy, everyone(0.01))
	m.run(20 * second)
	busy.rate = 0.08 * capacity
	var broken error
	for range 6 {
		m.speed = 0
		m.run(100 * time.Millisecond)
		m.speed = 1
		if m.floods(1) {
			broken = errors.New("it is held back, at a tenth of the server's capacity")
		}
		m.run(second)
	}
	known.Bug(t, broken)
}

// Each slow client has one transfer at a time, so their load falls as they wait. But once the cores are full, those that
// are between two transfers stand in the queue, and a long standing queue counts as an overload.
func TestThousandsOfClientsThatFillTheCoresAreOnlyKeptWaiting(t *testing.T) {
	few, many := &team{first: 1, buckets: 1, clients: longQueue}, &team{first: 1, buckets: 1, clients: 2000}
	for _, load := range []*team{few, many} {
		m := newModel(load)
		m.speed = 0.2 // the rest of the cores go to transfers that have given up their turns
		m.run(15 * second)
	}
	if few.refused > 0 {
		t.Fatalf("%d requests of %d clients were refused", few.refused, few.clients)
	}
	var broken error
	if many.refused > 0 {
		broken = fmt.Errorf("%d requests were refused, which would each have waited for a second", many.refused)
	}
	known.Bug(t, broken)
}
