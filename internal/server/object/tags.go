package object

import (
	"cmp"
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// SetTags replaces the tags of the version that a Read would find, and returns that version as a File names it.
// It makes no new version, and leaves the file's date and ETag as they are.
func (s *Service) SetTags(c access.Caller, file Read, tags record.Tags) (none record.VersionRef, _ error) {
	p := s.Gate.PassTo(c, access.Write, file.Key)
	if !p.MayDestroy() {
		return none, access.ErrNoDestroy
	}
	return (&tagging{Retag: coord.Retag{Tags: tags}, pass: p, file: file}).run()
}

func (t *tagging) run() (none record.VersionRef, _ error) {
	p := t.pass
	t.place, t.Follows = coord.NewPlace(t.file.Key, p.Waited()), t.follows
	t.InTime = func() bool { return !t.place.IsLate() }
	t.Allowed = func() error { return p.AllowsWaiting(t.Key.Bucket, access.Write) }
	err := untilSteady(p.Records, t.try)
	switch {
	case errors.Is(err, errFollowed):
	case err != nil && t.Sent():
		return none, fmt.Errorf("%w: %s", coord.ErrIndeterminate, err.Error())
	case err != nil:
		return none, err
	}
	return t.named, nil
}

// tagging is one call of SetTags, SetRetention or SetLegalHold.
type tagging struct {
	coord.Retag
	pass  *access.Pass
	file  Read
	place *coord.Place
	// relock is nil for a change of tags.
	relock Relock
	// named is Seen, as the head under which it was read names it. A later head's null version may be another.
	named record.VersionRef
	// overtaken says that the call has its place just before a save that has been stored.
	overtaken bool
}

var (
	errTagsPassed = errors.New("another change has followed")
	errFollowed   = errors.New("the change has been made, and another has followed")
)

// isOvertakenBy reports whether a plain save from after the call's arrival has put another version in place of the call's.
// The call then keeps to the one that it has read (rule T1).
func (t *tagging) isOvertakenBy(v *record.Record) bool {
	return t.Seen != nil && v.VersionID() != t.Seen.VersionID() && t.place.FitsBefore(t.Key, v)
}

// follows reports whether the call may go on with a version that has changed since it was read.
func (t *tagging) follows(v *record.Record) bool {
	isNamed := t.file.Version.IsZero() || v.VersionID() == t.Seen.VersionID()
	return v.Live && !t.isOvertakenBy(v) && isNamed && t.mayReplace(v) && t.aimAt(v) == nil
}

// mayReplace reports whether a version and its tags are from before the call's client can have left.
func (t *tagging) mayReplace(v *record.Record) bool {
	wasNamed := !t.file.Version.ID.IsZero() || t.place.Follows(t.Key, v.CurrentSince())
	return wasNamed && t.place.Spare(t.Key, v) == nil
}

// see takes a confirmed record of the version (rule T2).
func (t *tagging) see(v *record.Record) error {
	switch {
	case t.Seen != nil && v.Source() == t.Seen.Source(), t.IsIn(v):
	case t.relock == nil && (t.IsFollowedBy(v) || t.IsHiddenBy(v)):
		return errFollowed
	case t.Sent() && !t.isMetBy(v):
		return errTagsPassed // it must not take effect twice
	case !t.mayReplace(v):
		return coord.ErrLate // its client may have left, and made what it has read
	default:
		if err := t.aimAt(v); err != nil {
			return err
		}
	}
	t.Seen = v
	return nil
}

func (t *tagging) try() (err error) {
	records, key := t.pass.Records, coord.Named(t.file.Bucket, t.file.Key)
	if t.Seen == nil {
		// With no place, a call by id still has the versions whose tags have never changed.
		if err = records.TakePlace(key, t.place, coord.PassRivals); err != nil && !errors.Is(err, coord.ErrLate) {
			return err
		}
	}
	if t.Sent() || t.overtaken {
		t.file.Version = record.VersionRef{ID: t.Seen.VersionID()}
	}
	v, err := findVersion(records, key, t.file.Version, false)
	if t.overtaken && !t.Sent() && errors.Is(err, ErrNoSuchVersion) {
		if t.relock != nil {
			return coord.ErrLate // the lock would have kept it
		}
		return nil // it had the tags for its last instant
	}
	if err := cmp.Or(err, v.requireFile()); err != nil {
		return err
	}
	if v.Key == t.Key && t.isOvertakenBy(&v.Record) {
		t.overtaken = true
		return errHistoryChanged
	}
	t.Key = v.head.Key
	if err := t.see(&v.Record); err != nil {
		return err
	}
	if v.head.Record.History != nil {
		t.named = v.ref()
	}
	if v.Key != v.head.Key {
		return t.tagRow(v.Key) // even if it has the tags: their head may have lost
	}
	head, err := records.RetagHead(&t.Retag)
	if err != nil {
		return err
	}
	if !t.IsIn(&head) {
		return errHistoryChanged
	}
	t.named = head.Version()
	return nil
}

// tagRow is rule T3. It reads the row in its own turn, so that no other change of the key comes between.
func (t *tagging) tagRow(k record.Key) error {
	records := t.pass.Records
	_, err := records.Put(coord.ByID(t.Key), coord.Write{
		Removal: &coord.Removal{Retag: &t.Retag},
		If: func(head *record.Record) error {
			row, err := records.Get(coord.ByID(k), true)
			if err != nil {
				return err
			}
			if !row.Record.Live || !head.Head().Covers(row.Record.Origin) {
				return errHistoryChanged
			}
			if err := t.see(&row.Record); errors.Is(err, errFollowed) {
				return errHistoryChanged // only findVersion shows that the row's tags will last
			} else if err != nil {
				return err
			}
			return t.Allowed()
		},
	})
	if errors.Is(err, coord.ErrIndeterminate) || err == nil && !t.RowStands {
		return errHistoryChanged
	}
	return err
}
