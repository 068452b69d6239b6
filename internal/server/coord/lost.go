package coord

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/record"
)

// MarkLost sets or clears the Lost mark of the file that was first written as origin, if that is still the key's winner.
//
// To the rules this is a round that commits the value which it finds. So the mark is kept, handed over and
// replaced with the record, and users see no change.
func (c *Coordinator) MarkLost(k record.Key, origin record.Ballot, lost bool, timeout time.Duration) error {
	if record.IsRow(k.Name) {
		return c.markRow(k, lost, timeout)
	}
	return c.newOp(ByID(k)).within(timeout).runRewrite(func(winner *record.Record) error {
		if winner.Origin == origin && !winner.IsInline() {
			winner.Lost = lost
		}
		return nil
	})
}

// MarkBodyLost commits a small file again as lost, with no body, if the ballot whose body is gone is still the key's winner.
func (c *Coordinator) MarkBodyLost(k record.Key, bodiless record.Ballot, timeout time.Duration) error {
	if record.IsRow(k.Name) {
		return c.markRow(k, true, timeout)
	}
	o := c.newOp(ByID(k)).within(timeout).above(bodiless)
	mark := func(winner *record.Record) error {
		if winner.Ballot != bodiless {
			return errAgain
		}
		winner.Lost = true
		return nil
	}
	return o.run(func() error {
		if t, err := o.query(question{}); err != nil || t.winner.Ballot != bodiless {
			return err
		}
		_, err := o.rewrite(nil, fromNobody, mark)
		return err
	})
}

// Displace commits a key's winner again, above a ballot whose body has been lost. If that ballot was never confirmed,
// no other server can supply it, and this is the only way to be rid of it.
func (c *Coordinator) Displace(k record.Key, lost record.Ballot, timeout time.Duration) error {
	if record.IsRow(k.Name) {
		return errors.New("a row states what is decided, and cannot be displaced")
	}
	return c.newOp(ByID(k)).within(timeout).above(lost).runRewrite(unchanged)
}

// markRow sets or clears the Lost mark of a row. A round would commit "absent" if it missed the row, and so bury it.
// This commits only what it has seen, just above that.
func (c *Coordinator) markRow(k record.Key, lost bool, timeout time.Duration) error {
	o := c.newOp(ByID(k)).within(timeout)
	return o.run(func() error {
		t, err := o.query(question{})
		if err != nil || !t.winner.Live || t.winner.Lost == lost {
			return err
		}
		t.winner.Lost = lost
		t.winner.Ballot.Counter++
		return o.recommit(t.winner)
	})
}

// runRewrite runs rounds until one has committed the winner, as edit has left it.
func (o *op) runRewrite(edit func(winner *record.Record) error) error {
	return o.run(func() error {
		_, err := o.rewrite(nil, fromAll, edit)
		return err
	})
}

// ConfirmedWithBody is Confirmed, and has every owner that it asks read the inline body.
func (c *Coordinator) ConfirmedWithBody(k record.Key, timeout time.Duration) (record.Record, error) {
	r := reader{op: c.newOp(ByID(k)).within(timeout), inline: fromAll}
	return r.resolve()
}
