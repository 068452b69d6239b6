package admission

import "testing"

// stutter stalls the server for a moment in every half second, as a storm does. It fails if a request is refused or held back.
func (m *model) stutter(t *testing.T, times int) {
	t.Helper()
	for range 10 * times {
		m.speed = 1
		if m.clock%(10*moment) == 2*moment {
			m.speed = 0
		}
		m.run(moment)
		for _, load := range m.teams {
			if load.refused > 0 || m.floods(load.first) {
				t.Fatalf("at %v, bucket %d had %d refused; restrained: %v", m.clock, load.first, load.refused, m.floods(load.first))
			}
		}
	}
}

func TestAHiccupMakesNoFloodOfABucketThatHasJustGrown(t *testing.T) {
	for _, share := range []float64{0.1, 0.2, 0.3} {
		busy := &team{first: 1, buckets: 1}
		m := newModel(busy, everyone(0.7-share))
		m.run(3 * second)
		busy.rate = share * capacity
		m.stutter(t, 6)
	}
}

func TestABucketThatComesWithItsRouteIsNoFlood(t *testing.T) {
	busy := &team{first: 1, buckets: 1}
	m := newModel(busy, everyone(0.01))
	m.run(20 * second)
	busy.rate, busy.rerouted = 0.08*capacity, true
	m.stutter(t, 2)
	busy.rerouted = false
	m.stutter(t, 6)
}

func TestABucketThatHasComeWithItsRouteCanStillFlood(t *testing.T) {
	busy := &team{first: 1, buckets: 1, rate: 0.05 * capacity, rerouted: true}
	m := newModel(busy, everyone(0.1))
	m.run(3 * second)
	busy.rate, busy.rerouted = 2*capacity, false
	m.run(moment)
	if !m.floods(1) {
		t.Fatal("its flood was not found")
	}
}
