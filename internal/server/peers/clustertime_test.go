package peers

import (
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

func TestWhatAnAnswerDoesToTheClusterClock(t *testing.T) {
	const took = 100 * time.Millisecond
	for name, test := range map[string]struct {
		generation  uint64
		shown, want time.Duration // ahead of the clock, when the answer arrives
	}{
		"it was read at some time during the call": {2, -took / 2, 0},
		"it is ahead":                           {2, time.Minute, time.Minute},
		"it is behind":                          {2, -time.Minute, -maxSetback - took/driftShare},
		"it is behind, in a later generation":   {3, -time.Minute, -time.Minute},
		"it is ahead, in an earlier generation": {1, time.Minute, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rt := env.Real(192 * time.Hour)
				c := NewClusterClock(rt)
				c.Hear(&wire.ClusterTime{Now: config.TimeOf(time.Now()), Generation: 2}, rt.Elapsed())
				asked := rt.Elapsed()
				time.Sleep(took)
				c.Hear(&wire.ClusterTime{Now: config.TimeOf(time.Now().Add(test.shown)), Generation: test.generation}, asked)
				if got := time.Until(c.Now().Std()); got != test.want {
					t.Errorf("the clock has moved by %v, want %v", got, test.want)
				}
			})
		})
	}
}

func TestAPauseDuringAnAnswerDoesNotPutAGuessBack(t *testing.T) {
	for _, generation := range []uint64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			rt := env.Real(192 * time.Hour)
			c := NewClusterClock(rt)
			c.Hear(&wire.ClusterTime{Now: config.TimeOf(time.Now())}, rt.Elapsed())
			asked, answer := rt.Elapsed(), wire.ClusterTime{Now: config.TimeOf(time.Now()), Generation: generation}
			time.Sleep(time.Minute)
			c.Hear(&answer, asked)
			if behind := time.Since(c.Now().Std()); behind != 0 {
				t.Errorf("an answer of generation %d has put the clock back by %v", generation, behind)
			}
		})
	}
}

func BenchmarkClusterTime(b *testing.B) {
	p := New(Options{Clock: NewClusterClock(env.Real(0))})
	b.ReportAllocs()
	for b.Loop() {
		p.ClusterTime()
	}
}
