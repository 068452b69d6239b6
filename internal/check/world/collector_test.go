package world_test

import (
	"runtime"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/sys/env"
)

// bulky is too large for registers, so it is passed on the stack.
type bulky struct {
	body *[6]*int
	_    [12]int
}

//go:noinline
func look(b *bulky) { _ = b.body[0] }

//go:noinline
func newBody() *[6]*int { return new([6]*int) }

//go:noinline
func park(b bulky, p *world.Process, atEnd func()) {
	look(&b)
	defer atEnd()
	p.NewSignal().Wait(env.Forever)
}

func cycles() uint32 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.NumGC
}

// If the collector ran, this test could also die with "found pointer to free object".
func TestNoTaskIsUnwoundWhileTheCollectorRuns(t *testing.T) {
	litter := func() (collections uint32) {
		before, kept := cycles(), make([][]byte, 1)
		for range 64 {
			kept[0] = make([]byte, 1<<20)
		}
		runtime.KeepAlive(kept)
		return cycles() - before
	}
	for range 10 {
		w, unwound := world.New(1), false
		p := w.NewProcess("p")
		p.Go(func() {
			park(bulky{body: newBody()}, p, func() {
				unwound = true
				if n := litter(); n > 0 {
					t.Errorf("the collector ran %d times", n)
				}
			})
		})
		w.Run(time.Second)
		runtime.GC() // frees the body
		runtime.GC()
		w.Close()
		if !unwound {
			t.Fatal("the task's deferred call did not run")
		}
	}
	if litter()+litter()+litter() == 0 {
		t.Error("the collector has not resumed")
	}
}
