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

func TestWorldsThatAreClosedLaterAreBoundedAndAllUnwound(t *testing.T) {
	parent, open := world.New(1), 0
	for range 1000 {
		nested := world.New(0)
		p := nested.NewProcess("p")
		p.Go(func() {
			open++
			defer func() { open-- }()
			p.NewSignal().Wait(time.Hour)
		})
		nested.Run(time.Second)
		parent.CloseLater(nested)
		if open > 100 {
			t.Fatalf("%d worlds wait to be closed", open)
		}
	}
	waiting := open
	parent.Close()
	if waiting == 0 || open != 0 {
		t.Errorf("%d worlds were open before the parent closed, and %d after", waiting, open)
	}
}
