package coord

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// reader finds a key's confirmed winner (rule 4).
type reader struct {
	*op
	inline inline
	// displace commits the winner under a new ballot even if it is confirmed.
	displace bool
	rivalry
}

// pass returns the winner once it is confirmed, committing it first if it has to.
func (r *reader) pass() (record.Record, error) {
	t, err := r.query(question{inline: r.inline, confirm: true})
	if err != nil {
		return record.Record{}, err
	}
	winner, confirmed := t.winner, t.confirmed(r.window)
	if r.displace || t.contested() {
		if !r.displace && r.giveWay(r.Coordinator, t.promise) {
			return record.Record{}, errAgain
		}
		ballot := r.choose(r.newWriteID(), 0)
		if r.displace {
			t = nil
		}
		if winner, err = r.prepareOrYield(ballot, t); err != nil {
			return record.Record{}, err
		}
		winner.Ballot, confirmed = ballot, false
	}
	if winner.LacksInline() && (r.inline != fromNobody || !confirmed) {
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
		return winner.Live, err
	})
	return record.Entry{Key: r.key, Record: winner}, err
}

// Confirmed is Get for background work, which gives up after a timeout.
func (c *Coordinator) Confirmed(k record.Key, timeout time.Duration) (record.Record, error) {
	r := reader{op: c.newOp(ByID(k)).within(timeout)}
	return r.resolve()
}

// Displace commits a key's winner again, above a ballot whose body has been lost. If that ballot was never confirmed,
// no other server can supply it, and this is the only way to be rid of it.
func (c *Coordinator) Displace(k record.Key, lost record.Ballot, timeout time.Duration) error {
	r := reader{op: c.newOp(ByID(k)).within(timeout), inline: fromAll, displace: true}
	r.counter, r.opened = lost.Counter, lost.Window
	_, err := r.resolve()
	return err
}
