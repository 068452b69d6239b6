package coord

import (
	"errors"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// awaitRival follows a conditional write that is too late to replace a value which its condition accepts. Another
// write that is under way may make the condition fail. That is a verdict, where being late only has the client try again.
func (w *writer) awaitRival(outcome error) error {
	mayHaveTwin := w.Call.MayBeRetry() || w.ID != 0 // whose work the condition would refuse
	if !errors.Is(outcome, ErrLate) || w.If == nil || w.Blind || w.exposure != unsent || mayHaveTwin {
		return outcome
	}
	const syncs = 3 // the rival's bytes, its promise and its commit
	o := w.newOp(ByID(w.key)).within(min(syncs*w.commits.Time(), Lenient))
	var refusal error
	_ = o.run(func() error { // if it fails, the write has been late all the same
		t, err := o.query(question{intent: wire.Propose, confirm: true})
		if err != nil {
			return err
		}
		if o.mayShow(t) {
			if refusal = w.If(&t.winner); refusal != nil {
				return nil
			}
		}
		if !t.contested() && t.proposed <= t.winner.Ballot.Counter {
			return nil
		}
		env.Sleep(w.Runtime, longestPoll/2)
		return errAgain
	})
	if refusal != nil {
		return refusal
	}
	return outcome
}
