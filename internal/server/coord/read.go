package coord

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
)

// reader finds a key's confirmed winner (rule 4).
type reader struct {
	*op
	inline inline
	rivalry
	// met is the first promise that the read has found. earlier is the last head that it has seen from then on.
	met     record.Ballot
	earlier *record.Record
	// outwaited is the last promise that outwait has had.
	outwaited record.Ballot
}

// decidedSince returns a head that the read has seen, if a later one has it in its lineage (rule V13). Rounds on a
// versioned key follow each other with no gap, so the read may never see one that is uncontested.
func (r *reader) decidedSince(t *findings) *record.Record {
	if t.winner.History == nil {
		return nil
	}
	if r.earlier != nil && slices.Contains(t.winner.Lineage, r.earlier.Origin) {
		return r.earlier
	}
	r.met = cmp.Or(r.met, t.promise.Max(t.winner.Origin))
	switch {
	case t.winner.LacksInline() && r.inline != fromNobody:
		r.inline = fromAll
	case t.winner.Ballot != t.winner.Origin: // a lineage proves the origin, and not that a later round has won
	case !r.met.Above(t.winner.Origin):
		r.earlier = &t.winner
	}
	return nil
}

// pass returns the winner once it is confirmed, committing it first if it has to.
func (r *reader) pass() (record.Record, error) {
	t, err := r.query(question{inline: r.inline, confirm: true})
	if err != nil {
		return record.Record{}, err
	}
	if !t.confirmed(r.window) {
		if head := r.decidedSince(t); head != nil {
			return *head, nil
		}
	}
	if t.contested() {
		if r.giveWay(r.Coordinator, t.promise) || r.outwait(t.promise) {
			return record.Record{}, errAgain
		}
		return r.rewrite(t, fromAll, unchanged)
	}
	if r.isExposed(r.key.Name, t) {
		return r.rewrite(t, fromAll, unchanged)
	}
	winner, confirmed := t.winner, t.confirmed(r.window)
	if winner.LacksInline() && r.inline != fromNobody || winner.IsPartial() && !confirmed {
		r.inline = fromAll
		return winner, errAgain
	}
	if confirmed {
		return winner, nil
	}
	if err = r.recommit(winner); errors.Is(err, errBelowPromise) && winner.History != nil {
		err = errAgain // the next query gives way to that round. A backoff would outlast the lineage.
	}
	return winner, err
}

func (r *reader) resolve() (winner record.Record, err error) {
	err = r.run(func() (err error) {
		winner, err = r.pass()
		return err
	})
	return winner, err
}

// Get returns a confirmed record, which may be a tombstone or absent. It has its inline body only if that is asked for.
func (c *Coordinator) Get(ref Ref, withBody bool) (record.Entry, error) {
	r := reader{op: c.newOp(ref)}
	if withBody {
		r.inline = fromBest
	}
	var winner record.Record
	err := r.peeking(func() (_ bool, err error) {
		winner, err = r.resolve()
		return winner.HasVersion(), err
	})
	return record.Entry{Key: r.key, Record: winner}, err
}

// Confirmed is Get for background work, which gives up after a timeout.
func (c *Coordinator) Confirmed(k record.Key, timeout time.Duration) (record.Record, error) {
	r := reader{op: c.newOp(ByID(k)).within(timeout)}
	return r.resolve()
}

// Glance is Confirmed for a reader that must not hold up the deletion of a bucket.
func (c *Coordinator) Glance(k record.Key, timeout time.Duration) (winner record.Record, err error) {
	r := reader{op: c.newOp(ByID(k)).within(timeout)}
	err = r.peeking(func() (_ bool, err error) {
		winner, err = r.resolve()
		return winner.HasVersion(), err
	})
	return winner, err
}
