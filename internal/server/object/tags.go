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
	waited := p.Waited()
	v, err := findVersion(p.Records, coord.Named(file.Bucket, file.Key), file.Version, false)
	if err := cmp.Or(err, v.requireFile()); err != nil {
		return none, err
	}
	if coord.Late(waited()) {
		return none, coord.ErrLate // its client may have left, and made what it has read
	}
	change := &coord.Retag{Key: v.head.Key, Tags: tags, Seen: &v.Record, Allowed: func() error {
		return p.AllowsWaiting(v.Key.Bucket, access.Write)
	}}
	err = untilSteady(p.Records, func() error { return retag(p.Records, change) })
	switch {
	case err != nil && change.Sent:
		return none, fmt.Errorf("%w: %w", coord.ErrIndeterminate, err)
	case err != nil || v.head.Record.History == nil:
		return none, err
	}
	return v.ref(), nil
}

func retag(records *coord.Coordinator, change *coord.Retag) error {
	head, err := records.RetagHead(change)
	if err != nil || head.History == nil || !head.History.Covers(change.Seen.VersionID()) {
		return err // a version that has gone since had the tags for its last instant
	}
	done, err := records.RetagRow(change, head.Ballot)
	if err != nil {
		return err
	}
	if !done {
		_, err := findVersion(records, coord.ByID(change.Key), record.VersionRef{ID: change.Seen.VersionID()}, false)
		if errors.Is(err, ErrNoSuchVersion) {
			return nil
		}
		return cmp.Or(err, errHistoryChanged)
	}
	return stopRemovals(records, change.Key, head.History.Cut)
}

// stopRemovals gives a key's head a new origin. A removal that has read a row with its old tags, and is about to make
// that current, then starts again (rule V6). If a removal has come since the cut, it is the caller that must.
func stopRemovals(records *coord.Coordinator, k record.Key, cut record.Ballot) error {
	_, err := records.Put(coord.ByID(k), coord.Write{Removal: new(coord.Removal), If: func(head *record.Record) error {
		if head.Head().Cut != cut {
			return errHistoryChanged
		}
		return nil
	}})
	if errors.Is(err, coord.ErrIndeterminate) {
		return errHistoryChanged
	}
	return err
}
