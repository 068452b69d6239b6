// Package admission decides when a server starts a client's request, and which requests it refuses under overload.
//
// A server runs a bounded number of requests and queues the rest, so that it works as efficiently under any load as at
// its peak. It refuses only once the queue is long and has stayed so while the server was working: a stall, and the
// backlog that follows one, are waited out. A bucket that crowds out the others gets a queue of its own.
package admission

import (
	"context"
	"hash/maphash"
	"sync"
	"time"
)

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
	g.door.init(cores, func(t *Ticket) { close(t.decided) })
	return g
}

// Enter waits for a request's turn, and reports whether it may run. If so, the caller must Leave. The ticket must be new.
func (g *Gate) Enter(ctx context.Context, t *Ticket, bucket string) bool {
	flow, now := flowID(maphash.String(g.seed, bucket)|1<<63), time.Since(g.epoch)
	g.mu.Lock()
	g.door.arrive(t, flow, now)
	if t.state != waiting {
		admitted := t.state == running
		g.mu.Unlock()
		if t.delayed {
			time.Sleep(refusalDelay)
		}
		return admitted
	}
	t.decided = make(chan struct{})
	g.keepTicking()
	g.mu.Unlock()

	select {
	case <-t.decided:
		return !t.expired
	case <-ctx.Done():
		g.Leave(t)
		return false
	}
}

// Yield gives a request's turn to another, because it is waiting for its client. It runs on, and must still Leave.
func (g *Gate) Yield(t *Ticket) {
	now := time.Since(g.epoch)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.door.yield(t, now)
}

// Leave ends a request.
func (g *Gate) Leave(t *Ticket) {
	now := time.Since(g.epoch)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.door.leave(t, now)
}

// keepTicking moves the queue even if no request comes or goes.
func (g *Gate) keepTicking() {
	if g.ticking || g.door.waiting() == 0 {
		return
	}
	g.ticking = true
	time.AfterFunc(minTenure, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.ticking = false
		g.door.wake(time.Since(g.epoch))
		g.keepTicking()
	})
}
