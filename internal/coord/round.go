package coord

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/record"
)

// keptLineage is how many conditional writes can overtake a writer before its outcome becomes indeterminate.
const keptLineage = 16

// errOvertaken means that a later value has won, and does not say whether ours came before it.
var errOvertaken = errors.New("a later write hides the outcome")

// errPropose means that the write's own value should replace the winner.
var errPropose = errors.New("the write has yet to take effect")

// beforeRounds takes the query that comes before each round of a conditional write, and leaves no promise.
// It finds the counter to start from. If the winner is confirmed, that often ends the write as cheaply as a read.
func (w *writer) beforeRounds(t *tally) error {
	switch {
	case !t.confirmed(w.window):
		underWay := !t.promise.IsZero() && !t.winner.Version.Above(t.promise) && t.promise.Write != w.id
		if underWay && w.giveWay(w.Runtime, t.promise) {
			return errAgain
		}
	case !w.value.Version.Above(t.winner.Version): // so nothing that the write has sent can still win
		if outcome := w.judge(&t.winner); !errors.Is(outcome, errPropose) {
			w.sent = w.sent && errors.Is(outcome, errOvertaken)
			return outcome
		}
	}
	w.rounds = true
	return errAgain
}

// round is one round of Paxos on the key: a query that leaves a promise, then a commit under that ballot.
// Conditional writes go this way, and so does a plain write that has met a higher promise.
func (w *writer) round() error {
	// A conditional write that loses a round goes back to a plain query, which the rival's value usually ends.
	w.rounds = w.If == nil
	ballot := w.choose(w.id, w.attempt)
	t, err := w.query(question{inline: fromAll, ballot: ballot})
	if err != nil {
		return err
	}
	winner := t.winner
	if t.promise.Max(winner.Version).Above(ballot) {
		return errBelowPromise
	}
	outcome := w.judge(&winner)
	switch {
	case errors.Is(outcome, errPropose):
		return w.propose(ballot, successionOf(&winner))
	case errors.Is(outcome, errOvertaken), errors.Is(outcome, ErrReservationExpired):
		return outcome
	}
	// The outcome rests on the winner, so that is committed first.
	winner.Version = ballot
	if err := w.recommit(winner); err != nil {
		return err
	}
	w.sent = false
	return outcome
}

// successionOf returns the origins of a value and of those known to have come before it, latest first.
func successionOf(r *record.Record) []record.Version {
	return append([]record.Version{r.Origin}, r.Lineage...)
}

// judge returns the write's outcome if the key's value is the winner, or errPropose.
func (w *writer) judge(winner *record.Record) error {
	succession := successionOf(winner)
	ours := slices.IndexFunc(succession, func(v record.Version) bool { return v.Write == w.id })
	switch overtaken := w.pinned && winner.Origin.Above(w.first); {
	case w.pinned && ours >= 0:
		w.value.Origin = succession[ours]
		return nil
	case overtaken && w.If != nil && slices.Contains(winner.Lineage, w.value.Lineage[0]):
		// Every value since the one that we meant to replace is known, and ours is not among them.
		if outcome := w.If(winner); outcome != nil {
			return outcome
		}
		// The rival's value meets the condition too. But our blob may have been dropped as superseded by now,
		// so it is the client that must try again.
		return fmt.Errorf("%w: another conditional write came first", ErrUnavailable)
	case overtaken && w.If == nil && w.bytes == nil && !succession[len(succession)-1].Above(w.first):
		// Every value since ours was chosen is known, so it never took effect. A blob could be dropped as superseded.
		return errPropose
	case overtaken && !w.sent && w.Reserved != nil:
		return ErrReservationExpired
	case overtaken:
		return errOvertaken
	case w.If == nil:
		return errPropose
	}
	return cmp.Or(w.If(winner), errPropose)
}

// propose commits the write's own value in place of the first of a succession of values.
func (w *writer) propose(ballot record.Version, succession []record.Version) error {
	w.value.Version, w.value.Origin = ballot, ballot
	if w.If != nil {
		w.value.Lineage = succession[:min(len(succession), keptLineage)]
	}
	if w.bytes != nil && w.sent {
		w.bytes.doubt()
	}
	return w.commit()
}
