package admission

import (
	"testing"
	"time"
)

// Each slow request gives up its turn after 5 ms and would end only after the test. Beside them runs a small bucket.
func TestSlowClientsNeitherFillTheGateNorGetAnyoneRefused(t *testing.T) {
	const slowFlow, quickFlow, perMillisecond = uint64(1), uint64(2), 10
	var d door
	d.init(2, func(*Seat) {})
	var slow, quick []*Seat
	for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
		for len(slow) > 0 && slow[0].state == running && now-slow[0].started >= 5*time.Millisecond {
			d.yield(slow[0], now)
			slow = slow[1:]
		}
		if len(quick) > 0 && now-quick[0].started >= 2*time.Millisecond {
			d.leave(quick[0], now)
			quick = quick[1:]
		}
		quick = append(quick, new(Seat))
		d.arrive(quick[len(quick)-1], quickFlow, now)
		if quick[len(quick)-1].state != running {
			t.Fatalf("at %v a quick request did not start at once", now)
		}
		for i := 0; i < perMillisecond && now > time.Second; i++ {
			slow = append(slow, new(Seat))
			d.arrive(slow[len(slow)-1], slowFlow, now)
			if slow[len(slow)-1].state == outside {
				t.Fatalf("at %v a slow request was refused", now)
			}
		}
	}
}
