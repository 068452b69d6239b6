package coord

import (
	"sync"

	"baton.example/baton/internal/env"
)

// gate bounds the queries that one server has under way, and admits the others in order. Every request starts with
// a query, so an excess of requests waits here, where it costs nothing. Inside it would compete with the pulls,
// and its slow answers would set off hedges and retries.
type gate struct {
	mu      sync.Mutex
	free    int
	waiting []*env.Latch
}

// enter returns once the caller has a place. A place is never held for long, so the wait is in proportion to the queue.
func (g *gate) enter(rt env.Runtime) {
	g.mu.Lock()
	if g.free > 0 {
		g.free--
		g.mu.Unlock()
		return
	}
	turn := &env.Latch{}
	g.waiting = append(g.waiting, turn)
	g.mu.Unlock()
	turn.Wait(rt, env.Forever)
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waiting) == 0 {
		g.free++
		return
	}
	g.waiting[0].Open()
	g.waiting = g.waiting[1:]
}
