package coord

import (
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// MarkLost sets or clears the Lost mark of the file that was first written as origin, if that is still the key's winner.
//
// To the rules this is a round that commits the value which it finds. So the mark is kept, handed over and
// replaced with the record, and users see no change.
func (c *Coordinator) MarkLost(k record.Key, origin record.Ballot, lost bool, timeout time.Duration) error {
	o := c.newOp(ByID(k)).within(timeout)
	return o.run(func() error {
		ballot := o.choose(o.newWriteID(), 0)
		winner, err := o.prepare(ballot)
		if err != nil {
			return err
		}
		if winner.LacksInline() {
			return errAgain
		}
		winner.Ballot = ballot
		if winner.Origin == origin && !winner.IsInline() {
			winner.Lost = lost
		}
		return o.recommit(winner)
	})
}

// MarkBodyLost commits a small file again as lost, with no body, if the ballot whose body is gone is still the key's winner.
func (c *Coordinator) MarkBodyLost(k record.Key, bodiless record.Ballot, timeout time.Duration) error {
	o := c.newOp(ByID(k)).within(timeout)
	o.counter, o.opened = bodiless.Counter, bodiless.Window
	return o.run(func() error {
		if t, err := o.query(question{}); err != nil || t.winner.Ballot != bodiless {
			return err
		}
		ballot := o.choose(o.newWriteID(), 0)
		t, err := o.query(question{intent: wire.Promise, ballot: ballot})
		if err == nil && t.passes(ballot) {
			err = errBelowPromise
		}
		if err != nil || t.winner.Ballot != bodiless {
			o.withdraw(ballot)
			return err
		}
		t.winner.Ballot, t.winner.Lost = ballot, true
		return o.recommit(t.winner)
	})
}

// ConfirmedWithBody is Confirmed, and has every owner that it asks read the inline body.
func (c *Coordinator) ConfirmedWithBody(k record.Key, timeout time.Duration) (record.Record, error) {
	r := reader{op: c.newOp(ByID(k)).within(timeout), inline: fromAll}
	return r.resolve()
}
