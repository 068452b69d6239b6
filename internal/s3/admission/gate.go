// Package admission decides when a server starts a client's request, and which requests it refuses under overload.
//
// A server runs a bounded weight of reads and of writes, and takes the rest from their buckets in turn (lane.go).
// It refuses only under too much load: a stall, and the backlog that follows one, are waited out (overload.go).
// Buckets that flood it run only as much as the others do not feel (flood.go).
package admission

import (
	"context"
	"hash/maphash"
	"sync"
	"time"
)

// wakeEvery is how often the queues move if no request comes or goes.
const wakeEvery = 5 * time.Millisecond

// Gate is safe for concurrent use.
type Gate struct {
	epoch time.Time
	seed  maphash.Seed

	mu      sync.Mutex
	door    door
	ticking bool // a timer is set, as one must be while any request waits
}

// New returns a gate for a server with so many cores.
func New(cores int) *Gate {
	g := &Gate{epoch: time.Now(), seed: maphash.MakeSeed()}
	g.door.init(cores, func(t *Seat) { close(t.admitted) })
	return g
}

// Enter waits for a request's turn, and reports whether it may run. If so, the caller must Leave. The seat must be new.
func (g *Gate) Enter(ctx context.Context, t *Seat, bucket string) bool {
	id, now := maphash.String(g.seed, bucket), time.Since(g.epoch)
	g.mu.Lock()
	g.door.arrive(t, id, now)
	if t.state != waiting {
		admitted := t.state == running
		g.mu.Unlock()
		time.Sleep(t.delay)
		return admitted
	}
	t.admitted = make(chan struct{})
	g.keepTicking()
	g.mu.Unlock()

	select {
	case <-t.admitted:
		return true
	case <-ctx.Done():
	case <-time.After(maxWait):
	}
	g.Leave(t)
	return false
}

// Yield gives a request's turn to another, because it is waiting for its client. It runs on, and must still Leave.
func (g *Gate) Yield(t *Seat) {
	now := time.Since(g.epoch)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.door.yield(t, now)
}

// Leave ends a request.
func (g *Gate) Leave(t *Seat) {
	now := time.Since(g.epoch)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.door.leave(t, now)
}

func (g *Gate) keepTicking() {
	if g.ticking || g.door.waiting() == 0 {
		return
	}
	g.ticking = true
	time.AfterFunc(wakeEvery, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.ticking = false
		g.door.wake(time.Since(g.epoch))
		g.keepTicking()
	})
}
