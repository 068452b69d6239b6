package pace

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/sys/cores"
	"baton.example/baton/internal/sys/env"
)

// withAdapting runs a test in fake time, on a server that has requests and so much room.
func withAdapting(t *testing.T, room Room, test func(p *Pacer, measured *atomic.Int64)) {
	synctest.Test(t, func(*testing.T) {
		rt := env.Real(0)
		p, tasks := New(rt), env.NewGroup(rt)
		defer time.Sleep(time.Second) // for the rests that are left
		defer tasks.Stop()
		var measured atomic.Int64
		measure := func() Room {
			measured.Add(1)
			return room
		}
		tasks.Go(func() { p.Adapt(tasks, measure) })
		tasks.Go(func() {
			for tasks.Sleep(10 * time.Millisecond) {
				p.CountRequest()
			}
		})
		time.Sleep(time.Second)
		test(p, &measured)
	})
}

func withSpare(spare float64) Room { return Room{Idle: spare + headroom/2, Spare: spare, Cores: 4} }

// compute returns the share of a core that a task gets over a span.
func compute(p *Pacer, u Urgency, span time.Duration) float64 {
	var worked time.Duration
	for began := time.Now(); time.Since(began) < span; worked += slice {
		time.Sleep(slice)
		time.Sleep(p.Pause(u, slice))
	}
	return float64(worked) / float64(span)
}

func TestLongWorkGetsIdleCoresAndABurstDoesNot(t *testing.T) {
	for spare, want := range map[float64]float64{0.5: 1, -0.1: 0.1} {
		withAdapting(t, withSpare(spare), func(p *Pacer, _ *atomic.Int64) {
			expect := func(what string, got, want float64) {
				if math.Abs(got-want) > 0.02 {
					t.Errorf("with %v to spare, %s gets %.2f of a core, and not %v", spare, what, got, want)
				}
			}
			compute(p, Chore, time.Second)
			expect("a long chore", compute(p, Chore, time.Second), want)
			expect("a pull just after it", compute(p, Pull, adaptEvery/2), 0.1)
			time.Sleep(2 * time.Second)
			expect("a later chore", compute(p, Chore, adaptEvery/2), 0.1)
		})
	}
}

// Each turn takes a round trip, in which it is in nobody's way, and then its time on a link that serves in order of arrival.
func TestMoreBytesGoUnderWayUntilTurnsTakeLonger(t *testing.T) {
	const span = 5 * time.Second
	for _, c := range []struct {
		roundTrip, onLink, mostQueue time.Duration
		leastUsed                    float64
	}{
		{50 * time.Millisecond, time.Millisecond, 15 * time.Millisecond, 0.8},     // the floor would use a tenth
		{2 * time.Millisecond, 10 * time.Millisecond, 90 * time.Millisecond, 0.9}, // the floor queues 60 ms
	} {
		withAdapting(t, withSpare(-0.1), func(p *Pacer, _ *atomic.Int64) {
			link, copiers := &resource{}, env.NewGroup(p.rt)
			for range 2 * defaultTurns {
				copiers.Go(func() {
					for !copiers.Stopped() {
						done := p.Turn(Work{Class: Repair, Bytes: pieceSize})
						time.Sleep(c.roundTrip)
						link.use(c.onLink, true)
						done()
					}
				})
			}
			defer copiers.Stop()
			time.Sleep(span)
			before, _ := link.totals()
			var queued time.Duration
			for range span / time.Millisecond {
				time.Sleep(time.Millisecond)
				queued += link.queue() / (span / time.Millisecond)
			}
			after, _ := link.totals()
			if used := float64(after-before) / float64(span); used < c.leastUsed || queued > c.mostQueue {
				t.Errorf("with round trips of %v, repair uses %.2f of the link, and a request waits %v for it", c.roundTrip, used, queued)
			}
		})
	}
}

// A batch of coding is larger than the floor, and takes longer than a period. Saves go on meanwhile, so it must not rest.
func TestCodingThatIsBehindKeepsABatchUnderWayAndGetsMore(t *testing.T) {
	const took, span = 150 * time.Millisecond, 30 * time.Second
	for room, want := range map[Room][2]float64{oneFullCore(): {0.95, 1.05}, withSpare(-0.1): {4, 8}} {
		withAdapting(t, room, func(p *Pacer, _ *atomic.Int64) {
			var batches atomic.Int64
			coders := env.NewGroup(p.rt)
			defer coders.Stop()
			for range 16 {
				coders.Go(func() {
					for !coders.Stopped() {
						done := p.Turn(Work{Class: Upkeep, Bytes: 9 << 20})
						time.Sleep(took)
						done()
						batches.Add(1)
					}
				})
			}
			time.Sleep(span)
			if atOnce := float64(batches.Load()) * float64(took) / float64(span); atOnce < want[0] || atOnce > want[1] {
				t.Errorf("with %.2f of the cores idle, %.2f batches are under way", room.Idle, atOnce)
			}
		})
	}
}

func TestAServerWithNothingToSpareSeldomMeasuresIt(t *testing.T) {
	withAdapting(t, withSpare(-0.1), func(p *Pacer, measured *atomic.Int64) {
		compute(p, Chore, 10*time.Second)
		if got := measured.Load(); got < 10 || got > 20 {
			t.Errorf("it has measured %d times in 10 s", got)
		}
	})
}

func TestWhatIsSpare(t *testing.T) {
	for name, c := range map[string]struct {
		cores                  int
		idle, own, limit, want float64
	}{
		"idle":                    {4, 4, 0, 4, 1 - headroom/2},
		"neighbours take it all":  {4, 0, 0, 4, -headroom / 2},
		"its own quota is used":   {64, 60, 4, 4, -headroom / 2},
		"half a core is used":     {64, 63.5, 0.5, 0.5, -headroom},
		"half a core is idle":     {64, 64, 0, 0.5, 1 - headroom},
		"the kernel says nothing": {0, 0, 0, 4, -1},
	} {
		from := coreTimes{Times: cores.Times{Cores: c.cores}}
		to := coreTimes{cores.Times{Cores: c.cores, All: float64(c.cores), Idle: c.idle}, c.own}
		if got := roomBetween(from, to, c.limit).Spare; math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%s: %v, and not %v", name, got, c.want)
		}
	}
}
