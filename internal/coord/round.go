package coord

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/record"
)

// errOvertaken means that a later value has won, and does not say whether ours came before it.
var errOvertaken = errors.New("a later write hides the outcome")

// beforeRounds takes a conditional write's first query, which leaves no promise.
// It finds the counter to start from, and fails the write as cheaply as a read if the condition is plainly false.
func (w *writer) beforeRounds(t *tally) error {
	if t.confirmed(w.window) {
		if err := w.If(&t.winner); err != nil {
			return err
		}
	}
	w.rounds = true
	return errAgain
}

// round is one round of Paxos on the key: a query that leaves a promise, then a commit under that ballot.
// Conditional writes go this way, and so does a plain write that has met a higher promise.
func (w *writer) round() error {
	ballot := w.choose(w.id, w.attempt)
	t, err := w.query(question{inline: fromAll, ballot: ballot})
	if err != nil {
		return err
	}
	winner := t.winner
	if t.promise.Max(winner.Version).Above(ballot) {
		return errBelowPromise
	}
	var outcome error
	switch overtaken := w.pinned && winner.Origin.Above(w.first); {
	case w.pinned && winner.Origin.Write == w.id:
		w.value.Origin = winner.Origin
	case w.pinned && winner.Conditional && winner.Replaced == w.id:
	case overtaken && w.If != nil && winner.Conditional && winner.Replaced == w.value.Replaced:
		// Only one write can replace a value, so ours never took effect.
		if outcome = w.If(&winner); outcome == nil {
			// The rival's value meets the condition too. But our blob may have been dropped as superseded by now,
			// so it is the client that must try again.
			outcome = fmt.Errorf("%w: another conditional write came first", ErrUnavailable)
		}
	case overtaken:
		w.sent = true
		return errOvertaken
	case w.If == nil:
		return w.propose(ballot, winner)
	default:
		if outcome = w.If(&winner); outcome == nil {
			return w.propose(ballot, winner)
		}
	}
	// The outcome rests on the winner, so that is committed first.
	winner.Version = ballot
	if err := w.recommit(winner); err != nil {
		return err
	}
	w.sent = false
	return outcome
}

// propose commits the write's own value in place of the winner.
func (w *writer) propose(ballot record.Version, winner record.Record) error {
	w.value.Version, w.value.Origin = ballot, ballot
	if w.If != nil {
		w.value.Conditional, w.value.Replaced = true, winner.Origin.Write
	}
	if w.bytes != nil && w.sent {
		w.bytes.doubt()
	}
	return w.commit()
}
