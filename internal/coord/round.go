package coord

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/record"
)

// keptLineage is how many conditional writes can overtake a writer before its outcome becomes indeterminate.
const keptLineage = 16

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
	// While nothing has been sent, a lost round is followed by a plain query, which the rival's value usually ends.
	w.rounds = w.pinned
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
	succession := append([]record.Version{winner.Origin}, winner.Lineage...)
	ours := slices.IndexFunc(succession, func(v record.Version) bool { return v.Write == w.id })
	switch overtaken := w.pinned && winner.Origin.Above(w.first); {
	case w.pinned && ours >= 0:
		w.value.Origin = succession[ours]
	case overtaken && w.If != nil && slices.Contains(winner.Lineage, w.value.Lineage[0]):
		// Every value since the one that we meant to replace is known, and ours is not among them.
		if outcome = w.If(&winner); outcome == nil {
			// The rival's value meets the condition too. But our blob may have been dropped as superseded by now,
			// so it is the client that must try again.
			outcome = fmt.Errorf("%w: another conditional write came first", ErrUnavailable)
		}
	case overtaken && w.If == nil && w.bytes == nil && !succession[len(succession)-1].Above(w.first):
		// Every value since ours was chosen is known, so it never took effect. A blob could be dropped as superseded.
		return w.propose(ballot, succession)
	case overtaken && !w.sent && w.Reserved != nil:
		return ErrReservationExpired
	case overtaken:
		return errOvertaken
	case w.If == nil:
		return w.propose(ballot, succession)
	default:
		if outcome = w.If(&winner); outcome == nil {
			return w.propose(ballot, succession)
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

// propose commits the write's own value in place of the first of a succession of values.
func (w *writer) propose(ballot record.Version, succession []record.Version) error {
	w.value.Version, w.value.Origin, w.rounds = ballot, ballot, true
	if w.If != nil {
		w.value.Lineage = succession[:min(len(succession), keptLineage)]
	}
	if w.bytes != nil && w.sent {
		w.bytes.doubt()
	}
	return w.commit()
}
