package object

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// MarkerError is the ErrNoSuchKey of a read that has found a delete marker.
type MarkerError struct {
	Version  record.VersionRef
	Modified int64
}

func (*MarkerError) Error() string { return "the version is a delete marker" }
func (*MarkerError) Unwrap() error { return ErrNoSuchKey }

var (
	errHistoryChanged = fmt.Errorf("%w: the key's versions keep changing", coord.ErrUnavailable)
	errFinished       = errors.New("the head is finished")
)

func refuseVersions(mode record.Versioning) error {
	if mode != record.Unversioned {
		return fmt.Errorf("%w: the bucket's versioning has just been enabled", coord.ErrUnavailable)
	}
	return nil
}

// untilSteady repeats a step for as long as it fails with errHistoryChanged.
func untilSteady(records *coord.Coordinator, step func() error) error {
	rt := records.Runtime
	for giveUp := rt.Elapsed() + coord.Patience; ; {
		if err := step(); !errors.Is(err, errHistoryChanged) || rt.Elapsed() >= giveUp {
			return err
		}
	}
}

// version is a head or a row, and the confirmed head under which it was read.
type version struct {
	record.Entry
	head record.Entry
}

func (v *version) ref() record.VersionRef { return v.head.Record.Head().RefOf(&v.Record) }

// findVersion is rule V9 for one version. For the zero VersionRef it returns the head, whatever that holds.
func findVersion(records *coord.Coordinator, key coord.Ref, ref record.VersionRef, body bool) (v version, err error) {
	if ref.IsZero() {
		v.head, err = records.Get(key, body)
		v.Entry = v.head
		return v, err
	}
	var missedUnder *record.History
	var lastRow record.Ballot
	err = untilSteady(records, func() (err error) {
		if v.head, err = records.Get(key, body); err != nil {
			return err
		}
		head := v.head.Record.Head()
		id := head.Resolve(ref)
		if head.HasCopies && !ref.Null {
			if id, err = ownID(records, &v.head, id); err != nil {
				return err
			}
		}
		switch {
		case id.IsZero(), id != head.ID && !head.Covers(id), missedUnder != nil && missedUnder.Cut == head.Cut:
			return ErrNoSuchVersion
		case id == head.ID:
			v.Entry = v.head
			return nil
		}
		if v.Entry, err = records.Get(coord.ByID(v.head.Key.Row(id)), body); err != nil {
			return err
		}
		if v.Record.HasVersion() {
			if v.Record.Ballot == lastRow {
				return nil // it has outlasted any removal that had read it earlier
			}
			lastRow = v.Record.Ballot
			return v.confirmTags(records)
		}
		missedUnder = &head
		return errHistoryChanged
	})
	return v, err
}

// confirmTags follows the read of a row. Its tags may be those of a head that has lost, which a removal that is under
// way has not seen (rule T3).
func (v *version) confirmTags(records *coord.Coordinator) error {
	if v.Record.Meta.RetaggedAt() == 0 {
		return nil
	}
	head, err := records.Get(coord.ByID(v.head.Key), false)
	if err == nil && head.Record.Head().Cut != v.head.Record.Head().Cut {
		return errHistoryChanged
	}
	return err
}

// Removal is a request to take one version out of a key's history.
type Removal struct {
	Bucket, Key string
	Version     record.VersionRef
	// If, when set, must accept that version's record.
	If func(*record.Record) error
	// Reserved, when set, is that of the call's attempts. None of them removes a null version from after it.
	Reserved *coord.Reservation
	// Place and Call are as in a Write.
	Place *coord.Place
	Call  coord.Call
}

// RemoveVersion succeeds also if there is no such version. It reports whether it has removed a delete marker.
func (s *Service) RemoveVersion(c access.Caller, req Removal) (marker bool, _ error) {
	p := s.Gate.PassTo(c, access.Write, req.Key)
	if !p.MayDestroy() {
		return false, access.ErrNoDestroy
	}
	w, nullInDoubt, asked, signed := removalBy(p, req.Reserved), false, req, req.Reserved
	if c.Dated && !req.Version.Null {
		signed = nil // a gateway takes a late reservation too, beside the date, since such a removal undoes no save
	}
	place := placeOf(p, req.Key, signed, req.Place)
	w.ID = cmp.Or(req.writeID(), w.ID)
	err := untilRemoved(p.Records, func() error {
		v, err := findVersion(p.Records.At(place), coord.Named(req.Bucket, req.Key), req.Version, false)
		id := v.Record.VersionID()
		// A bucket that has been made again numbers its windows afresh.
		remade := req.Reserved != nil && v.head.Key.Bucket != req.Reserved.Bucket
		switch {
		case errors.Is(err, ErrNoSuchVersion) && nullInDoubt:
			return err // a save may have replaced it first
		case errors.Is(err, ErrNoSuchVersion) && req.Version.Null && !remade && savesAreNull(p.Records, v.head.Key):
			return removeNoNull(p.Records, v.head.Key, w)
		case errors.Is(err, ErrNoSuchVersion), err == nil && remade:
			p.Records.Release(req.Key, req.Reserved)
			return nil
		case err != nil:
			return err
		case req.Version.Null && req.Reserved != nil && id.Above(req.Reserved.Ballot):
			p.Records.Release(req.Key, req.Reserved)
			return place.PassedByNull(&v.head, &v.Record, w.ID, req.If == nil)
		case req.Version.Null && req.Reserved == nil && !place.Follows(v.head.Key, id):
			return coord.ErrLate // its client may have left, and written this null version
		case req.If != nil:
			if made, err := asked.wasMade(p.Records); made || err != nil {
				return err
			}
			if err := req.If(&v.Record); err != nil {
				return err
			}
		}
		if err := checkLock(p, &v.Record); err != nil {
			return err
		}
		marker = v.Record.IsMarker()
		if err = s.remove(p.Records, place, &v, w); errors.Is(err, coord.ErrIndeterminate) {
			// From here on it is about one id, so that it can be repeated.
			nullInDoubt = nullInDoubt || req.Version.Null && req.If != nil
			req.Version = record.VersionRef{ID: id}
		}
		return err
	})
	return marker, err
}

// placeOf returns a removal's place. reserved and taken may be nil.
func placeOf(p *access.Pass, key string, reserved *coord.Reservation, taken *coord.Place) *coord.Place {
	if reserved != nil {
		return reserved.Place(key)
	}
	return cmp.Or(taken, coord.NewPlace(key, p.Waited()))
}

// savesAreNull follows a read of the key, which has brought this server's config up to the key's mode (rule V1).
func savesAreNull(records *coord.Coordinator, k record.Key) bool {
	b := records.Config().Bucket(k.Bucket)
	return b != nil && b.Versioning != record.Enabled
}

// removeNoNull commits a head that changes nothing (rule P3). A save that was given up before could otherwise become the null version.
func removeNoNull(records *coord.Coordinator, k record.Key, w coord.Write) error {
	w.Removal = new(coord.Removal)
	w.If = func(present *record.Record) error {
		if !present.Head().Null.IsZero() {
			return errHistoryChanged
		}
		return nil
	}
	_, err := records.Put(coord.ByID(k), w)
	return err
}

// spareTags is rule P2 in the round that removes some versions, which were read under a head. The round has found present.
func spareTags(records *coord.Coordinator, place *coord.Place, present *record.Record, head *record.Entry, versions ...*record.Record) (err error) {
	switch newest := versions[0].VersionID(); {
	case !place.IsLate():
		return nil
	case newest == present.VersionID():
		versions = []*record.Record{present}
	case newest == head.Record.VersionID() || present.Head().Edited != head.Record.Head().Edited:
		var ids []record.Ballot
		for _, v := range versions {
			ids = append(ids, v.VersionID())
		}
		versions, err = records.RowsAmong(&record.Entry{Key: head.Key, Record: *present}, ids)
	}
	return cmp.Or(err, place.Spare(head.Key, versions...))
}

func removalBy(p *access.Pass, reserved *coord.Reservation) coord.Write {
	w := p.Gated(coord.Write{Call: coord.Call{First: true}})
	if reserved != nil {
		w.ID = reserved.Ballot.Write // or its round would wait for its own reservation
	}
	return w
}

// untilRemoved is untilSteady for a removal by ids, which is also repeated if it ends in doubt.
func untilRemoved(records *coord.Coordinator, remove func() error) error {
	var doubt error
	err := untilSteady(records, func() error {
		err := remove()
		if errors.Is(err, coord.ErrIndeterminate) {
			doubt, err = err, errHistoryChanged
		}
		return err
	})
	if err != nil && doubt != nil {
		return doubt
	}
	return err
}

// remove is rule V6.
func (s *Service) remove(records *coord.Coordinator, place *coord.Place, v *version, w coord.Write) (err error) {
	id, head := v.Record.VersionID(), &v.head.Record
	w.Removal = &coord.Removal{IDs: []record.Ballot{id}}
	if id == head.VersionID() {
		if w.Removal.Heir, err = heirOf(records, &v.head); err != nil {
			return err
		}
	}
	w.If = func(present *record.Record) error {
		if present.Origin != head.Origin && !present.Head().Covers(id) || present.History == nil &&
			present.VersionID() != id {
			return errHistoryChanged
		}
		if head.Head().Null == id && present.Head().Null != id {
			return errHistoryChanged // a save has replaced it
		}
		if heir := w.Removal.Heir; heir != nil {
			// A reader may have found other tags in the row since, which a head that has lost had left (rule T3).
			row, err := records.Get(coord.ByID(v.head.Key.Row(heir.Origin)), false)
			if err != nil || row.Record.Source() != heir.Source() {
				return cmp.Or(err, errHistoryChanged)
			}
		}
		return spareTags(records, place, present, &v.head, &v.Record)
	}
	return s.commitRemoval(records, v.head.Key, w, v.Record.Manifest)
}

// commitRemoval writes a removal, finishes its head, and frees the parts of any manifests.
func (s *Service) commitRemoval(records *coord.Coordinator, k record.Key, w coord.Write, of ...*record.Manifest) error {
	written, err := records.Put(coord.ByID(k), w)
	if err != nil {
		return err
	}
	if written.Record.History != nil {
		_ = s.Finish(k) // an owner does it otherwise
	}
	for _, m := range of {
		if m != nil {
			s.FreeParts(k.Bucket, record.Upload{File: k.Name, ID: m.Upload})
		}
	}
	return nil
}

// heirOf returns the newest row of a head's history, whole, or nil. It passes over the rows that go with the head.
func heirOf(records *coord.Coordinator, head *record.Entry, going ...record.Ballot) (*record.Record, error) {
	var newest record.Ballot
	err := eachRow(records, head, head.Record.VersionID(), 2, func(row *record.Record) bool {
		if slices.Contains(going, row.Origin) {
			return true
		}
		newest = row.Origin
		return false
	})
	if err != nil || newest.IsZero() {
		return nil, err
	}
	heir, err := records.Get(coord.ByID(head.Key.Row(newest)), true)
	if err == nil && !heir.Record.HasVersion() {
		err = errHistoryChanged
	}
	return &heir.Record, err
}

// eachRow yields the noncurrent versions of a confirmed head from an id down, as a listing shows them (rule V9).
func eachRow(
	records *coord.Coordinator, head *record.Entry, from record.Ballot, pageSize int, yield func(*record.Record) bool,
) error {
	history := head.Record.History
	if history == nil || history.ID.IsZero() {
		return nil
	}
	k := head.Key
	return records.Each(coord.ByID(k), record.RowsOf(k.Name), k.Row(from).Name, pageSize, func(row coord.Listed) bool {
		return !history.Covers(row.Record.Origin) || yield(&row.Record)
	})
}

// Finish buries the rows of the versions that a key's head has removed, and voids its riders (rule V7). It is safe at any time.
func (s *Service) Finish(k record.Key) error {
	_, err := s.Records.Put(coord.ByID(k),
		coord.Write{Removal: new(coord.Removal), If: func(head *record.Record) error {
			if !head.NeedsNextHead() {
				return errFinished
			}
			return nil
		}})
	if errors.Is(err, errFinished) {
		return nil
	}
	return err
}

// CountOnce has a key's head leave the counting of its version to that version's row, if it has one (rule V14).
func (s *Service) CountOnce(k record.Key) error {
	head, err := s.Records.Get(coord.ByID(k), false)
	if err != nil || !head.Record.MayCountTwice() {
		return err
	}
	id := head.Record.VersionID()
	if row, err := s.Records.Get(coord.ByID(k.Row(id)), false); err != nil || !row.Record.HasVersion() {
		return err
	}
	unchanged := func(present *record.Record) error {
		if present.VersionID() != id {
			return errHistoryChanged
		}
		return nil
	}
	_, err = s.Records.Put(coord.ByID(k), coord.Write{Removal: &coord.Removal{HasRow: true}, If: unchanged})
	return err
}
