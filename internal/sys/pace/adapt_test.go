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

// withAdapting runs a test in fake time, on a server that has requests and so much to spare.
func withAdapting(t *testing.T, spare float64, test func(p *Pacer, measured *atomic.Int64)) {
	synctest.Test(t, func(*testing.T) {
		rt := env.Real(0)
		p, tasks := New(rt), env.NewGroup(rt)
		defer tasks.Stop()
		var measured atomic.Int64
		measure := func() float64 {
			measured.Add(1)
			return spare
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
		withAdapting(t, spare, func(p *Pacer, _ *atomic.Int64) {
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

func TestMoreBytesGoUnderWayOnlyWhileTurnsAreQuick(t *testing.T) {
	for took, want := range map[time.Duration]int{slowTurn / 5: defaultTurns, 2 * slowTurn: 6} {
		withAdapting(t, 0.5, func(p *Pacer, _ *atomic.Int64) {
			copiers := env.NewGroup(p.rt)
			defer copiers.Stop()
			for range 2 * defaultTurns {
				copiers.Go(func() {
					for !copiers.Stopped() {
						done := p.Turn(Work{Class: Repair, Bytes: pieceSize})
						time.Sleep(took)
						done()
					}
				})
			}
			time.Sleep(2*time.Second + time.Millisecond)
			if got := 2*defaultTurns - p.Waiting()["repair"]; got != want {
				t.Errorf("%d turns of %v are under way, and not %d", got, took, want)
			}
		})
	}
}

func TestAServerWithNothingToSpareSeldomMeasuresIt(t *testing.T) {
	withAdapting(t, -0.1, func(p *Pacer, measured *atomic.Int64) {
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
		if got := spareBetween(from, to, c.limit); math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%s: %v, and not %v", name, got, c.want)
		}
	}
}
