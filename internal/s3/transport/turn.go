package transport

import (
	"context"
	"time"

	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/sys/turns"
)

// TakeTurn waits at the gate. If it reports true, EndTurn must follow, and otherwise Shed.
func (x *Exchange) TakeTurn(c admission.Call) bool {
	x.call, x.came = c, time.Now()
	x.Watch.Enter(StepQueue)
	if !x.port.limits.Gate.Enter(x.R.Context(), c) {
		return false
	}
	x.Watch.Enter(StepRecord)
	return true
}

// Spend counts further work, and waits for another turn once that has come to a stride. It is safe for concurrent use.
func (x *Exchange) Spend(work turns.Work) {
	if x.owe(work) < admission.Stride {
		return
	}
	if owed := turns.Work(x.owed.Swap(0)); owed > 0 {
		x.isLong.Store(true)
		x.port.limits.Gate.Enter(x.R.Context(), admission.Call{Line: x.call.Line, Rerouted: x.call.Rerouted, Work: owed, Begun: true}) // it is too late to refuse
	}
}

func (x *Exchange) owe(work turns.Work) turns.Work { return turns.Work(x.owed.Add(int64(work))) }

// EndTurn charges the bucket for the last of the request's work.
func (x *Exchange) EndTurn() {
	more, took := turns.Work(x.owed.Load()), time.Since(x.came)
	if x.isLong.Load() || x.call.Work+more > admission.Stride {
		took = 0
	}
	x.port.limits.Gate.Leave(x.call.Line, more, took)
}

// AwaitShare takes a part of a budget, in any unit. It fails with SlowDown.
func (x *Exchange) AwaitShare(b *budget.Budget, group string, amount int64, patience time.Duration) (budget.Share, error) {
	s := b.EmptyShare(group)
	if s.TryGrow(amount) {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(x.R.Context(), patience)
	defer cancel()
	x.Watch.Enter(StepQueue)
	defer x.Watch.Enter(StepRecord)
	return b.Await(ctx, group, amount)
}
