package coord

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// Rank orders the sendings of one part (rule L6). Each has a key of its own, and the one with the highest origin
// counts. A sending's origin is the last ballot that it has announced in time, whatever ballot commits it.
// So it is below that of every sending that began after its client had left.
type Rank struct {
	Ballot record.Ballot
	// Waited is as in a Write. If it is nil, no later ballot is in time.
	Waited func() time.Duration
}

// AnnounceRank is the first step of a sending that has no reservation. A late one is refused, unless the owners
// show that no other sending has begun since it was in time.
func (c *Coordinator) AnnounceRank(part Ref, waited func() time.Duration) (rank record.Ballot, err error) {
	o, id := c.newOp(part), c.newWriteID()
	err = o.run(func() error {
		ballot, t, err := o.announce(id, 0, question{})
		if err != nil {
			return err
		}
		// Only the owners of a window hear of its proposals.
		alone := t.counter() == 0 && o.floor == o.window.Num && !Late(waited()-t.age)
		if Late(waited()) && !alone {
			return ErrLate
		}
		rank = ballot
		return nil
	})
	return rank, err
}

// raise takes a ballot that has just been announced.
func (r *Rank) raise(announced record.Ballot) {
	if r.Waited != nil && !Late(r.Waited()) {
		r.Ballot = announced
	}
}
