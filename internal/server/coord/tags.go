package coord

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
)

// Retag is a change of one version's tags, or of its lock. It keeps the version's origin.
type Retag struct {
	Key  record.Key
	Tags record.Tags
	// Lock is nil if the version keeps its own.
	Lock *record.Lock
	// Seen is the version, as the call has read it in time.
	Seen *record.Record
	// Allowed is asked before the tags are sent. Its error is the change's.
	Allowed func() error
	// Follows, when set, reports whether a round's winner may take the place of Seen.
	Follows func(winner *record.Record) bool
	// InTime, when set, reports whether the tags may be marked as in time (rule T2).
	InTime func() bool
	// sent has the counters under which the tags have been sent, and last is what was sent under the last.
	sent []uint64
	last record.Meta
	// RowStands says that the last head to carry the row has won under its own ballot (rule T3).
	RowStands bool
	// wonBy, unless it is zero, is a ballot from which on every round has seen a head that carried the row.
	wonBy record.Ballot
	// Copy, when set, makes it a standby's. It has the only window under which the tags may be sent, and the counter of
	// the source's change.
	Copy record.Ballot
}

func (r *Retag) hasLeft(window record.WindowNum) bool {
	return !r.Copy.IsZero() && r.Copy.Window != window
}

// Sent reports whether the tags may have left. A failure is indeterminate from then on.
func (r *Retag) Sent() bool { return len(r.sent) > 0 }

// IsIn reports whether a version has its tags from this change.
func (r *Retag) IsIn(version *record.Record) bool {
	return slices.Contains(r.sent, version.Meta.RetaggedAt())
}

// apply gives the tags to a record of the version.
func (r *Retag) apply(version *record.Record, ballot record.Ballot) {
	assert.True(version.Live && version.Source() == r.Seen.Source(),
		"tags replace only those that their call has seen in time (rule T2)")
	ballot = cmp.Or(r.Copy, ballot)
	switch {
	case r.Lock != nil:
		version.Meta.Relock(r.Tags, *r.Lock, ballot)
	case r.InTime != nil && r.InTime():
		version.Meta.RetagInTime(r.Tags, ballot)
	default:
		version.Meta.Retag(r.Tags, ballot)
	}
	r.sent, r.last = append(r.sent, ballot.Counter), version.Meta
}

// rowUnder returns the row that a head carries to change a noncurrent version's tags (rule T3).
func (r *Retag) rowUnder(ballot record.Ballot) *record.Record {
	row := *r.Seen
	r.apply(&row, ballot)
	row.Ballot = ballot
	return &row
}

// noteCommit takes the outcome of the commit of a write's own value. A head that has lost may have left its row on some
// owner. That is lower than the ballot under which a head has won, but it may be above the ballot that made that head.
func (w *writer) noteCommit(outcome error) error {
	if r := w.Removal; r != nil && r.Retag != nil {
		r.Retag.RowStands = outcome == nil
	}
	return outcome
}

// noteWin takes a record which shows that the write's head has won under an origin.
func (w *writer) noteWin(origin record.Ballot, winner *record.Record) {
	if w.Removal == nil || w.Removal.Retag == nil {
		return
	}
	r, succession := w.Removal.Retag, successionOf(winner)
	by := winner.Ballot
	if i := slices.Index(succession, origin); i > 0 {
		by = succession[i-1]
	}
	r.wonBy = cmp.Or(r.wonBy, by)
}

// IsFollowedBy reports whether a version has its tags from a change that was made after this one had won.
// A change of the lock has only handed on the tags that it found, which may have been a lost rival's.
func (r *Retag) IsFollowedBy(version *record.Record) bool {
	if version.Meta.WasRelocked() && version.Meta.Tags() != r.Tags {
		return false
	}
	return !r.wonBy.IsZero() && !r.wonBy.Above(version.Ballot) && version.Meta.RetaggedAt() >= r.wonBy.Counter
}

// IsHiddenBy reports whether a change that has been sent can be put just before a version's tags, if it has not taken
// effect earlier. Their round came after its own, and was in time, so their client had not left before this call began.
func (r *Retag) IsHiddenBy(version *record.Record) bool {
	return r.Sent() && version.Meta.RetaggedSince(&r.last) && version.Meta.WasRetaggedInTime()
}

// markLate notes a late write's place in its version. Every version has a lineage, so that cannot show it.
func (w *writer) markLate() {
	if w.Copy || w.Removal != nil {
		return
	}
	s := w.Place.standing()
	w.Value.Began = max(1, s.ballot.Max(s.tags).Counter)
}

// RetagHead commits a key's winner again, with the tags if it is still what was seen (rule T1), and returns it.
func (c *Coordinator) RetagHead(r *Retag) (head record.Record, err error) {
	o := c.newOp(ByID(r.Key)).above(r.Seen.Ballot)
	o.counter, o.inTime = max(o.counter, r.Copy.Counter), r.InTime
	err = o.run(func() (err error) {
		if r.hasLeft(o.window.Num) {
			return ErrReservationExpired
		}
		head, err = o.rewriteAs(nil, fromAll, func(winner *record.Record, ballot record.Ballot) error {
			if r.Follows != nil && !r.Sent() && r.Follows(winner) {
				r.Seen = new(*winner)
			}
			if winner.VersionID() != r.Seen.VersionID() || winner.Source() != r.Seen.Source() {
				return nil
			}
			err := r.Allowed()
			if err == nil {
				r.apply(winner, ballot)
			}
			return err
		})
		return err
	})
	return head, cmp.Or(err, c.refuseIfReplaced())
}

// RetagRow commits a standby's row with the tags, under the ballot of RetagHead's round.
// It reports false if the row has gone, or has passed that ballot without them.
func (c *Coordinator) RetagRow(r *Retag, ballot record.Ballot) (done bool, err error) {
	o := c.newOp(ByID(r.Key.Row(r.Seen.VersionID()))).above(ballot)
	err = o.run(func() error {
		done = false
		if r.hasLeft(o.window.Num) {
			return ErrReservationExpired
		}
		t, err := o.query(question{inline: fromAll})
		row := t.winner
		switch {
		case err != nil || !row.Live:
			return err
		case row.LacksInline():
			return errAgain
		case ballot.Above(row.Ballot) && row.Source() == r.Seen.Source():
			r.apply(&row, ballot)
			row.Ballot = ballot
		}
		done = row.Meta.RetaggedSince(&r.Seen.Meta)
		return o.recommit(row)
	})
	return done, cmp.Or(err, c.refuseIfReplaced())
}

// refuseIfReplaced follows a commit, which may have counted disks that nobody reads any more (rule D1).
func (c *Coordinator) refuseIfReplaced() error {
	if c.Peers.IsReplaced() {
		return ErrUnavailable
	}
	return nil
}
