package upload

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

// A Complete claims its upload before it writes the file, so that no Abort can win. The claim's first ballot lies above the
// key's value, and the file's lies above the claim. No attempt replaces a value from after the claim. So the file is made
// once, and the key shows anybody whether it may have been, whoever has died. Owners keep the key's tombstone until the claim ends.

const (
	// claimWait is how long a claim is left to its Complete.
	claimWait = 5 * time.Second
	claimPoll = 20 * time.Millisecond
)

// claim is an upload's state, as one call has read or written it.
type claim struct {
	record.UploadState
	origin record.Ballot // of the upload's record
	// alone is set for the Complete that found the upload open. Until the record changes, no other can write the file.
	alone bool
}

func claimOf(r *record.Record) claim {
	return claim{UploadState: record.UploadStateOf(r), origin: r.Origin}
}

// open returns the state after the claim has been given back.
func (c *claim) open() record.UploadState { return record.UploadState{Headers: c.Headers} }

// spent returns the state of an upload that has ended under the claim. The ETag tells it from an Abort's.
func (c *claim) spent() record.UploadState {
	return record.UploadState{Ended: true, Claim: record.Claim{ETag: c.ETag}}
}

// writeID is that of every attempt at making one file of the upload.
func (m *multipart) writeID(etag string) record.WriteID {
	return record.WriteID(xxhash.Sum64String(string(m.ID[:]) + etag))
}

// madeAs returns the origin of the upload's file, if that is the key's value or is known to have come before it.
func (m *multipart) madeAs(present *record.Record, etag string) record.Ballot {
	if present.Manifest.Of(m.ID) && present.Meta.ETag == etag {
		return present.Origin
	}
	if i := slices.IndexFunc(present.Lineage, func(v record.Ballot) bool { return v.Write == m.writeID(etag) }); i >= 0 {
		return present.Lineage[i]
	}
	return record.Ballot{}
}

// mayBeMade reports whether the file may have been made under a claim, given the key's value.
func (m *multipart) mayBeMade(present *record.Record, c *claim) bool {
	oldest := present.Origin
	if n := len(present.Lineage); n > 0 {
		oldest = present.Lineage[n-1]
	}
	return present.Manifest.Of(m.ID) || oldest.Above(c.First) || !m.madeAs(present, c.ETag).IsZero()
}

// takeClaim claims an upload that was found open, or joins the claim of another attempt. The key's value has the given ballot.
func (m *multipart) takeClaim(found claim, req *Completion, value record.Ballot) (claim, error) {
	held := found
	held.ETag, held.alone = req.ETag, !found.Claimed()
	w := m.become(held.UploadState)
	w.Abandoned, w.Above = req.Abandoned, value
	var err error
	held.origin, err = m.swap(found.origin, m.Gated(w))
	if held.alone {
		held.First = held.origin
	}
	return held, lookAgain(err)
}

// lookAgain turns a doubt about the upload's record into errChanged. The next look at the record settles it.
func lookAgain(err error) error {
	if errors.Is(err, coord.ErrIndeterminate) {
		return errChanged
	}
	return err
}

// stillHolds returns nil if the file may still be written under a claim.
func (m *multipart) stillHolds(held claim) error {
	state, err := m.state()
	if now := claimOf(&state); err == nil && (now.Fenced || now.First != held.First) {
		return errChanged
	}
	return err
}

// giveBack ends the claim of a Complete that has failed, and reports whether the upload has had to end with it.
// If it fails, the upload stays claimed until the next call on it.
func (m *multipart) giveBack(held claim, inDoubt bool) (ended bool) {
	if held.alone && !inDoubt {
		if _, err := m.swap(held.origin, m.become(held.open())); !errors.Is(err, errChanged) {
			return false
		}
	}
	_ = m.untilSteady(func() error {
		state, err := m.state()
		ended = errors.Is(err, ErrNoSuchUpload)
		if err != nil {
			return err
		}
		if now := claimOf(&state); now.First == held.First {
			return m.settleAndLookAgain(now)
		}
		return nil
	})
	return ended
}

// settle ends a claim, whoever holds it. The upload ends too if its file may have been made. Otherwise it is open again.
func (m *multipart) settle(c claim) (ended bool, err error) {
	if !c.Fenced {
		c.Fenced = true
		if c.origin, err = m.swap(c.origin, m.become(c.UploadState)); err != nil {
			return false, lookAgain(err)
		}
	}
	present, err := m.read(m.File)
	if err != nil {
		return false, err
	}
	next := c.open()
	if m.mayBeMade(&present, &c) {
		next = c.spent()
	}
	_, err = m.swap(c.origin, m.become(next))
	return err == nil && next.Ended, lookAgain(err)
}

// reopen gives an upload a new record with no claim. It returns errChanged if the upload has had to end instead.
func (m *multipart) reopen(c claim) error {
	if !c.Claimed() {
		_, err := m.swap(c.origin, m.become(c.open()))
		return lookAgain(err)
	}
	ended, err := m.settle(c)
	if ended {
		m.tidySoon()
		return errChanged
	}
	return err
}

// settleAndLookAgain returns errChanged unless it fails.
func (m *multipart) settleAndLookAgain(c claim) error {
	ended, err := m.settle(c)
	if ended {
		m.tidySoon()
	}
	if err != nil {
		return err
	}
	return errChanged
}

// fresh reports whether a claim is still left to its Complete.
func (m *multipart) fresh(c *claim) bool {
	return !c.Fenced && m.Records.Within(claimWait, config.Time(c.origin.Counter))
}

// awaitClaim waits for a Complete that is under way, and settles a claim that is overdue. It returns errChanged unless it fails.
func (m *multipart) awaitClaim(state *record.Record) error {
	c := claimOf(state)
	for began := m.rt.Elapsed(); m.fresh(&c) && m.rt.Elapsed()-began < claimWait; {
		env.Sleep(m.rt, max(claimPoll, (m.rt.Elapsed()-began)/4))
		if now, err := m.state(); err != nil {
			return err
		} else if now.Origin != c.origin {
			return errChanged
		}
	}
	return m.settleAndLookAgain(c)
}
