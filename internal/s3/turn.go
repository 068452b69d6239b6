package s3

import (
	"sync/atomic"
	"time"
)

// lookEvery is how often a request that has a body to move is checked for a slow client.
const lookEvery = 20 * time.Millisecond

// turn gives up a request's turn at the gate once the request is found waiting for its client. Slow clients would
// otherwise fill the gate, and stretch its idea of how long a request may take.
type turn struct {
	q       *request     // nil unless the request has its turn
	timer   *time.Timer  // nil until the request first waits
	awaited atomic.Int32 // the poll event that the request is waiting for, or zero
	over    atomic.Bool
}

// awaitClient and resume go around each call that may block on the socket.
func (t *turn) awaitClient(event int16) {
	t.awaited.Store(int32(event))
	if t.timer == nil && t.q != nil {
		t.timer = time.AfterFunc(time.Hour, t.look)
		t.timer.Reset(lookEvery) // look uses the timer, so it must not run before that is set
	}
}

func (t *turn) resume() { t.awaited.Store(0) }

// look asks the socket, so that a request which is only waiting for a core keeps its turn.
func (t *turn) look() {
	if t.over.Load() {
		return
	}
	if event := t.awaited.Load(); event != 0 && !t.q.polls(int16(event)) {
		t.q.limits.gate.Yield(&t.q.ticket)
		return
	}
	t.timer.Reset(lookEvery)
}

func (t *turn) end() {
	t.over.Store(true)
	if t.timer != nil {
		t.timer.Stop()
	}
	t.q.limits.gate.Leave(&t.q.ticket)
}
