package control

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/orders"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// maxRequests bounds the requests that wait for the controller's task.
const maxRequests = 8192

// frozenWait is how long a request waits behind a probe of the config. Its sender is refused before it times out, and
// so knows that the request has had no effect.
const frozenWait = 500 * time.Millisecond

// request is a call that may change the config.
type request struct {
	// decide adds to the draft, and returns the reply to give once the draft is written.
	// Or it leaves the draft alone and returns nil, to be asked again in the next round.
	decide func(*orders.Draft) *wire.Reply
	reply  *wire.Reply
	done   env.Signal
}

func (r *request) answer(reply *wire.Reply) {
	r.reply = reply
	r.done.Notify()
}

// queue passes requests to the controller's task. Every request that it accepts gets an answer.
type queue struct {
	rt     env.Runtime
	wake   env.Signal
	frozen *atomic.Pointer[string] // the term's

	mu      sync.Mutex
	waiting []*request
	closed  bool
}

// submit blocks until the request has been answered.
func (q *queue) submit(decide func(*orders.Draft) *wire.Reply) *wire.Reply {
	r := &request{decide: decide, done: q.rt.NewSignal()}
	q.mu.Lock()
	switch {
	case q.closed:
		r.answer(notLeader())
	case len(q.waiting) >= maxRequests:
		r.answer(core.NotReady(wire.ControllerBusy))
	default:
		q.waiting = append(q.waiting, r)
		q.wake.Notify()
	}
	q.mu.Unlock()
	for q.frozen.Load() != nil {
		if r.done.Wait(frozenWait) {
			return r.reply
		}
		if why := q.frozen.Load(); why != nil && q.withdraw(r) {
			return core.NotReady(*why)
		}
	}
	r.done.Wait(env.Forever)
	return r.reply
}

// withdraw reports whether it took a request back before the controller's task had taken it.
func (q *queue) withdraw(r *request) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.waiting, r)
	if i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
	return i >= 0
}

func (q *queue) count() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting)
}

// gather returns once n requests wait, or after the timeout. The controller's next wait then ends at once.
func (q *queue) gather(n int, timeout time.Duration) {
	deadline := q.rt.Elapsed() + timeout
	for left := timeout; left > 0 && q.count() < n; left = deadline - q.rt.Elapsed() {
		q.wake.Wait(left)
	}
	q.wake.Notify()
}

func (q *queue) take() []*request {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := q.waiting
	q.waiting = nil
	return taken
}

// putBack returns requests to the front, so that later ones cannot starve them.
func (q *queue) putBack(requests []*request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(requests, q.waiting...)
}

func (q *queue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	for _, r := range q.take() {
		r.answer(notLeader())
	}
}
