package admission

import (
	"testing"
	"time"
)

// The server has twice its load once the routes have come, and the handover slows it for half a second.
func TestALoadThatComesWithItsRoutesIsShedOnlyIfItDoesNotFit(t *testing.T) {
	own, inherited := everyone(0.35), &team{first: 1, buckets: 3, rerouted: true}
	m := newModel(own, inherited)
	m.run(3 * second)
	inherited.rate, m.speed = 0.35*capacity, 0.3
	m.run(12 * moment)
	refused := own.refused + inherited.refused
	m.speed = 1
	m.run(3 * second)
	refused += own.refused + inherited.refused
	if refused > 0 {
		t.Fatalf("%d were refused", refused)
	}
	inherited.rate = 2 * capacity
	m.run(2 * second)
	if inherited.refused == 0 {
		t.Fatal("nothing was refused at twice the capacity")
	}
}

func TestAReservationPassesABacklogOfWritesAndIsShedWithThem(t *testing.T) {
	load := &team{first: 1, buckets: 1, rate: 70, writes: 300_000}
	m := newModel(load)
	reserve := func() state {
		seat := Seat{Write: true, Reserves: true, Bytes: load.writes}
		m.arrive(&seat, load.first, m.clock)
		return seat.state
	}
	m.speed = 0.01
	m.run(3 * second)
	m.speed = 0
	m.run(2 * second)
	if m.waiting() == 0 || reserve() != running {
		t.Fatalf("a reservation did not start at once, while %d writes waited", m.waiting())
	}
	m.speed, load.rate = 0.01, 200
	m.run(second)
	if load.refused == 0 || reserve() != outside {
		t.Fatalf("a reservation was let in, while %d writes were refused", load.refused)
	}
}

// A busy server reads its requests in bursts, most of which are reads.
func TestABurstOfReadsLeavesRefusalsForALongQueueOfWrites(t *testing.T) {
	b := budget{gap: time.Millisecond}
	refuseBurst := func(l *lane) (refused int) {
		for ; !b.holdsBack(l, second); refused++ {
			if b.spend(l, second) > 0 {
				t.Fatal("a refusal came late")
			}
		}
		return refused
	}
	short := &lane{id: reads, waitingWeight: 600, overload: overload{served: 2000}}
	long := &lane{id: writes, waitingWeight: 600, overload: overload{served: 300}}
	if ofReads, ofWrites := refuseBurst(short), refuseBurst(long); ofReads == 0 || ofWrites < 100 {
		t.Fatalf("%d reads could be refused, and then %d writes", ofReads, ofWrites)
	}
}
