package holder

import (
	"slices"
	"sync"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/env"
)

// gate lets a number of fetches in at a time: those of the lowest rank first, and within a rank in the order of their coming.
// One member gets at most half the places, so one that hangs does not hold up the others.
type gate struct {
	rt env.Runtime
	// places is at least 1, and never higher for a higher rank. It must not block.
	places func(rank int) int

	mu      sync.Mutex
	inside  int
	from    map[config.ServerID]int
	waiting []waiter // in the order of their turns; empty while nobody is inside
}

type waiter struct {
	rank     int
	member   config.ServerID
	admitted env.Signal
}

func newGate(rt env.Runtime, places func(rank int) int) *gate {
	return &gate{rt: rt, places: places, from: map[config.ServerID]int{}}
}

func (g *gate) enter(rank int, member config.ServerID) {
	w := waiter{rank, member, g.rt.NewSignal()}
	g.mu.Lock()
	behind, _ := slices.BinarySearchFunc(g.waiting, rank+1, func(w waiter, rank int) int { return w.rank - rank })
	g.waiting = slices.Insert(g.waiting, behind, w)
	g.admit()
	g.mu.Unlock()
	w.admitted.Wait(env.Forever)
}

func (g *gate) leave(member config.ServerID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inside--
	g.from[member]--
	g.admit()
}

func (g *gate) admit() {
	for i := 0; i < len(g.waiting); {
		w := g.waiting[i]
		switch places := g.places(w.rank); {
		case g.inside >= places:
			return
		case 2*g.from[w.member] >= places:
			i++
		default:
			g.waiting = slices.Delete(g.waiting, i, i+1)
			g.inside++
			g.from[w.member]++
			w.admitted.Notify()
		}
	}
}
