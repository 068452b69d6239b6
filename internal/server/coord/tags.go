package coord

import (
	"cmp"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
)

// Retag is a change of one version's tags. It keeps the version's origin, so to every other rule nothing has changed.
type Retag struct {
	Key  record.Key
	Tags record.Tags
	// Seen is the version, as the call has read it in time.
	Seen *record.Record
	// Allowed is asked before the tags are sent. Its error is the change's.
	Allowed func() error
	// Sent is set once they have been. A failure is indeterminate from then on.
	Sent bool
	// Copy, when set, makes it a standby's. It has the only window under which the tags may be sent, and the counter of
	// the source's change.
	Copy record.Ballot
}

func (r *Retag) hasLeft(window record.WindowNum) bool {
	return !r.Copy.IsZero() && r.Copy.Window != window
}

// apply gives the tags to a record of the version. If any change has come since the call began, this one has taken
// effect already, or does so unseen just before that one (rule T2).
func (r *Retag) apply(version *record.Record, ballot record.Ballot) error {
	assert.True(version.Live && version.VersionID() == r.Seen.VersionID(),
		"tags go only on the version that their call has read (rule T1)")
	if version.Meta.RetaggedSince(&r.Seen.Meta) {
		return nil
	}
	if err := r.Allowed(); err != nil {
		return err
	}
	version.Meta.Retag(r.Tags, cmp.Or(r.Copy, ballot))
	r.Sent = true
	return nil
}

// RetagHead commits a key's winner again, with the tags if it still holds the version (rule T1), and returns it.
func (c *Coordinator) RetagHead(r *Retag) (head record.Record, err error) {
	o := c.newOp(ByID(r.Key)).above(r.Seen.Ballot)
	o.counter = max(o.counter, r.Copy.Counter)
	err = o.run(func() (err error) {
		if r.hasLeft(o.window.Num) {
			return ErrReservationExpired
		}
		head, err = o.rewriteAs(nil, fromAll, func(winner *record.Record, ballot record.Ballot) error {
			if winner.VersionID() != r.Seen.VersionID() {
				return nil
			}
			return r.apply(winner, ballot)
		})
		return err
	})
	return head, err
}

// RetagRow commits a noncurrent version's row with the tags, under the ballot of RetagHead's round (rule T3).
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
		case ballot.Above(row.Ballot) && !row.Meta.RetaggedSince(&r.Seen.Meta):
			if err := r.apply(&row, ballot); err != nil {
				return err
			}
			row.Ballot = ballot
		}
		done = row.Meta.RetaggedSince(&r.Seen.Meta)
		return o.recommit(row)
	})
	return done, err
}
