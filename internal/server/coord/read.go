package coord

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// reader finds a key's confirmed winner (rule 4).
type reader struct {
	*op
	inline inline
	rivalry
}

// pass returns the winner once it is confirmed, committing it first if it has to.
func (r *reader) pass() (record.Record, error) {
	t, err := r.query(question{inline: r.inline, confirm: true})
	if err != nil {
		return record.Record{}, err
	}
	if t.contested() {
		if r.giveWay(r.Coordinator, t.promise) {
			return record.Record{}, errAgain
		}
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
	return winner, r.recommit(winner)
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
