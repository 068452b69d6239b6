package s3

import (
	"sync/atomic"
	"time"
)

// pollAfter is how long a request may wait for its client and keep its turn.
const pollAfter = 5 * time.Millisecond

// turn is a request's slot in admission control. It is released early if the request is found waiting for its client. Otherwise
// slow clients would take every slot, and inflate the gate's estimate of how long a request takes.
type turn struct {
	q       *request     // nil unless the request has its turn
	timer   *time.Timer  // nil until the request first waits
	awaited atomic.Int32 // the poll event that the request is waiting for, or zero
	armed   atomic.Bool  // the timer is running, or the slot has been released
}

// awaitClient and resume go around each call that may block on the socket.
func (t *turn) awaitClient(event int16) {
	t.awaited.Store(int32(event))
	if t.q == nil {
		return
	}
	if t.timer == nil {
		t.timer = time.AfterFunc(time.Hour, t.poll) // poll uses the timer, so it must not run before that is set
	}
	t.arm()
}

func (t *turn) resume() { t.awaited.Store(0) }

func (t *turn) arm() {
	if t.armed.CompareAndSwap(false, true) {
		t.timer.Reset(pollAfter)
	}
}

// poll releases the slot if the socket is not ready. If it is ready, the request is only waiting for a CPU, and keeps its slot.
func (t *turn) poll() {
	if event := t.awaited.Load(); event != 0 && !t.q.polls(int16(event)) {
		t.q.limits.gate.Yield(&t.q.seat)
		return
	}
	t.armed.Store(false)
	if t.awaited.Load() != 0 {
		t.arm()
	}
}

func (t *turn) end() {
	if t.timer != nil {
		t.timer.Stop()
	}
	t.q.limits.gate.Leave(&t.q.seat)
}
