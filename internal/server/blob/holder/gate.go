package holder

import (
	"slices"
	"sync"

	"baton.example/baton/internal/sys/env"
)

// gate lets a number of tasks in at a time: those of the lowest rank first, and within a rank in the order of their coming.
type gate struct {
	rt env.Runtime

	mu      sync.Mutex
	free    int
	waiting []waiter // in the order in which they will enter; empty unless free is 0
}

type waiter struct {
	rank     int
	admitted env.Signal
}

func newGate(rt env.Runtime, places int) *gate { return &gate{rt: rt, free: places} }

func (g *gate) enter(rank int) {
	g.mu.Lock()
	if g.free > 0 {
		g.free--
		g.mu.Unlock()
		return
	}
	w := waiter{rank, g.rt.NewSignal()}
	behind, _ := slices.BinarySearchFunc(g.waiting, rank+1, func(w waiter, rank int) int { return w.rank - rank })
	g.waiting = slices.Insert(g.waiting, behind, w)
	g.mu.Unlock()
	w.admitted.Wait(env.Forever)
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waiting) == 0 {
		g.free++
		return
	}
	g.waiting[0].admitted.Notify()
	g.waiting = g.waiting[1:]
}
