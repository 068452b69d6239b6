package transport

import (
	"context"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/s3/budget"
)

// pollAfter is how long a request may wait for its client and keep its turn.
const pollAfter = 5 * time.Millisecond

// turn is a request's slot in admission control. It is released early if the request is found waiting for its client. Otherwise
// slow clients would take every slot, and inflate the gate's estimate of how long a request takes.
type turn struct {
	x       *Exchange    // nil unless the request has its turn
	timer   *time.Timer  // nil until the request first waits
	awaited atomic.Int32 // the poll event that the request is waiting for, or zero
	armed   atomic.Bool  // the timer is running, or the slot has been released
}

// awaitClient and resume go around each call that may block on the socket.
func (t *turn) awaitClient(event int16) {
	t.awaited.Store(int32(event))
	if t.x == nil {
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
	if event := t.awaited.Load(); event != 0 && !t.x.polls(int16(event)) {
		t.x.port.limits.Gate.Yield(&t.x.Seat)
		return
	}
	t.armed.Store(false)
	if t.awaited.Load() != 0 {
		t.arm()
	}
}

// TakeTurn waits at the gate. If it reports true, EndTurn must follow, and otherwise Shed.
func (x *Exchange) TakeTurn() bool {
	x.Watch.Enter(StepQueue)
	if !x.port.limits.Gate.Enter(x.R.Context(), &x.Seat, x.Bucket) {
		return false
	}
	x.Watch.Enter(StepRecord)
	x.turn.x = x
	return true
}

// EndTurn lets the next request in.
func (x *Exchange) EndTurn() {
	if x.turn.timer != nil {
		x.turn.timer.Stop()
	}
	x.port.limits.Gate.Leave(&x.Seat)
}

// AwaitShare takes a part of a budget, in any unit. It fails with SlowDown.
func (x *Exchange) AwaitShare(b *budget.Budget, group string, amount int64, patience time.Duration) (budget.Share, error) {
	s := b.EmptyShare(group)
	if s.TryGrow(amount) {
		return s, nil
	}
	x.YieldTurn() // or waiting calls would take every seat
	ctx, cancel := context.WithTimeout(x.R.Context(), patience)
	defer cancel()
	x.Watch.Enter(StepQueue)
	defer x.Watch.Enter(StepRecord)
	return b.Await(ctx, group, amount)
}

// YieldTurn lets another request begin, since this one is only waiting. It is safe for concurrent use.
func (x *Exchange) YieldTurn() { x.port.limits.Gate.Yield(&x.Seat) }
