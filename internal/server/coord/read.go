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
		if !r.displace && r.giveWay(r.Runtime, t.promise) {
			return record.Record{}, errAgain
		}
		ballot := r.choose(r.newWriteID(), 0)
		if winner, err = r.prepare(ballot); err != nil {
			return record.Record{}, err
		}
		winner.Version, confirmed = ballot, false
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

// Confirmed returns a key's confirmed record, which may be a tombstone or absent, giving up after the timeout.
func (c *Coordinator) Confirmed(k record.Key, timeout time.Duration) (record.Record, error) {
	r := reader{op: c.newOp("", k)}
	r.deadline = c.Runtime.Elapsed() + timeout
	return r.resolve()
}

// Displace commits a key's winner again, above a version whose body has been lost. If that version was never confirmed,
// no other server can supply it, and this is the only way to be rid of it.
func (c *Coordinator) Displace(k record.Key, lost record.Version, timeout time.Duration) error {
	r := reader{op: c.newOp("", k), inline: fromAll, displace: true}
	r.deadline, r.counter, r.opened = c.Runtime.Elapsed()+timeout, lost.Counter, lost.Window
	_, err := r.resolve()
	return err
}

// Read returns a file. The first of its bytes are in hand by then.
func (c *Coordinator) Read(req Read) (*File, error) {
	r := reader{op: c.newOp(req.Bucket, record.Key{Name: req.Key})}
	if req.Range != nil {
		r.inline = fromBest
	}
	file := &File{}
	err := r.run(func() (err error) {
		file.Body = nil // an earlier pass may have begun to read a file that has been replaced since
		if file.Record, err = r.pass(); err != nil {
			return err
		}
		if !file.Live {
			return ErrNoSuchKey
		}
		if req.Range != nil {
			if offset, length := req.Range(&file.Record); length > 0 {
				file.Body, err = r.openFile(&file.Record, offset, length, req.ahead())
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}
