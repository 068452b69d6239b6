package record

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"baton.example/baton/internal/sys/assert"
)

//msgp:vartuple History

// This file says what a key's head and rows hold, and which head follows which (rules V5 to V8).

// Versioning is a bucket's mode, or a window's. It never returns to Unversioned.
type Versioning uint8

// The modes.
const (
	Unversioned Versioning = iota
	Enabled
	Suspended
)

// String is S3's word for the mode.
func (v Versioning) String() string {
	return [...]string{Enabled: "Enabled", Suspended: "Suspended"}[v]
}

// MarshalText is String.
func (v Versioning) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText takes Enabled and Suspended.
func (v *Versioning) UnmarshalText(text []byte) error {
	for _, *v = range []Versioning{Enabled, Suspended} {
		if v.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("versioning is Enabled or Suspended, not %q", text)
}

// MostGone bounds the versions that one head removes.
const MostGone = 256

// History is the part of a record that a versioned window has written. A row has only the ID and the Tenure.
// It never changes once it is made, since copies of a record share it.
type History struct {
	// ID is that of the version that the record holds, or zero. A version that is not Live is a delete marker.
	ID Ballot
	// Null is the id of the version that S3 calls null.
	Null Ballot
	// Cut is the origin of the last head that removed a version, or followed one with none.
	Cut Ballot
	// Gone has the ids that this head has removed. Their rows stay until the next head buries them.
	Gone []Ballot
	// Restored is the origin of the head that made the version current again, or zero. Such a version has a row too.
	// It is the ID if a write that lost has left that row.
	Restored Ballot

	// Carried is the row of the version that this head has made noncurrent, and Buried is the last head's Gone.
	// An owner stores both in one step with the head.
	Carried *Record
	Buried  []Ballot
	// Abridged marks a copy that was read without those two. It must not be stored.
	Abridged bool

	// Edited is the date of the last head that did anything but add a version. A standby that has copied that head need
	// not compare the older rows again (rule S7).
	Edited int64
	// CopyOf is the origin of the source's head, if a standby's worker has made this one and all its rows equal to that.
	// CopiedAfter is the last break at either site that the worker knew of. A later one may have changed the rows.
	CopyOf      Ballot
	CopiedAfter uint64
	// HasCopies says that some version may show another id than its own.
	HasCopies bool

	Tenure Tenure
	// Awaits is from format 6: the id under which the next head of a standby may put a row beneath newer ones (rule S7).
	// Any other next head has it in Gone, since one that has lost may have left that row.
	Awaits Ballot

	// These are from format 7 (rule V20). Invited has the ballots of the saves that wait behind this head, in order.
	// All but the last are its riders. Rode is the highest rider that any head so far has admitted.
	Invited []Ballot
	Rode    Ballot
	// Void and Voided have those of Gone and of Buried that are riders which were not admitted.
	Void, Voided []Ballot
}

// VersionID returns the id of the version that the record holds, or zero.
func (r *Record) VersionID() (none Ballot) {
	switch {
	case r.History != nil:
		return r.History.ID
	case r.Live:
		return r.Origin
	}
	return none
}

// IsNewFile reports whether the write that made the record has stored its file. A delete or a removal stores none.
func (r *Record) IsNewFile() bool { return r.Live && r.VersionID() == r.Origin }

// CurrentSince returns the ballot under which a file last became current. Clients see it rise with each change of the
// file, and with no removal of another version.
func (r *Record) CurrentSince() Ballot { return r.VersionID().Max(r.Head().Restored) }

// HasVersion reports whether the record holds a file or a delete marker.
func (r *Record) HasVersion() bool { return r.Live || r.IsMarker() }

// IsMarker reports whether the record holds a delete marker.
func (r *Record) IsMarker() bool { return !r.Live && r.History != nil && !r.History.ID.IsZero() }

// IsUnfinished reports whether a head has removed versions whose rows have yet to be buried (rule V7).
func (r *Record) IsUnfinished() bool { return r.History != nil && len(r.History.Gone) > 0 }

// MayCountTwice reports whether a head counts its version for the quota, though a write that it has passed may have
// left a row of that version (rule V14).
func (r *Record) MayCountTwice() bool {
	return r.HasVersion() && r.Ballot != r.VersionID() && r.Head().Restored.IsZero()
}

// IsKept reports whether the record must never be forgotten. Any other is a tombstone, or absent.
func (r *Record) IsKept() bool { return r.HasVersion() || r.IsUnfinished() }

// Matters reports whether a listing must hear of the record. One of files only can do without delete markers.
func (r *Record) Matters(filesOnly bool) bool { return r.Live || !filesOnly && r.IsKept() }

// Head returns a head's History. A record from before versioning has the one that it stands for.
func (r *Record) Head() History {
	if r.History != nil {
		return *r.History
	}
	return History{ID: r.VersionID(), Null: r.VersionID(), Cut: r.Origin}
}

// Covers reports whether a row that holds a version is part of this head's history (rule V9).
func (h History) Covers(id Ballot) bool {
	return h.ID.Above(id) && id != h.Awaits && !slices.Contains(h.Gone, id)
}

// Adding returns the History of a new version that follows this head, and the riders that it admits.
func (r *Record) Adding(id Ballot, mode Versioning, admitted ...Ballot) *History {
	next := &History{ID: id, Null: r.Head().Null}
	if mode == Suspended {
		if !next.Null.IsZero() {
			next.Gone = []Ballot{next.Null}
		}
		next.Null = id
	}
	return r.handOver(next, id, admitted)
}

// Removing returns the head that follows this one under an origin, and lacks some versions. If the current one is
// among them, the heir's takes its place. The heir is the newest row that is left, or nil.
func (r *Record) Removing(ids []Ballot, heir *Record, origin Ballot) Record {
	old, value := r.Head(), *r
	next := &History{ID: old.ID, Null: old.Null, Gone: ids, Restored: old.Restored}
	if slices.Contains(ids, old.Null) {
		next.Null = Ballot{}
	}
	if slices.Contains(ids, old.ID) {
		value, next.Restored = Record{}, Ballot{}
		if heir != nil {
			value, next.Restored = *heir, origin
			value.Meta.SharedSecond = heir.Meta.SharedSecond || heir.Live && (r.Live || r.Meta.SharedSecond) && r.second() == heir.second()
		}
		next.ID = value.VersionID()
	}
	value.Ballot, value.Origin, value.History = origin, origin, r.handOver(next, origin, nil)
	next.Edited = origin.Date()
	return value
}

// Filling returns the head that follows this one under an origin, and carries the copy that it awaits.
func (r *Record) Filling(row Record, p Placing, origin Ballot) Record {
	value := r.Removing(nil, nil, origin)
	next, id := value.History, r.History.Awaits
	row.Ballot, row.Origin, row.History = origin, id, &History{ID: id, Tenure: p.Tenure}
	next.Gone, next.Carried, next.HasCopies = nil, &row, true
	if p.Null {
		next.Null = id
	}
	return value
}

// MarkCarriedSecond notes in the row that a new head carries whether the head's file has the same date. The row may
// become current again, and that file may have gone by then without a trace.
func (r *Record) MarkCarriedSecond() {
	if row := r.Carried(); row != nil && r.Live && r.second() == row.second() {
		row.Meta.SharedSecond = true
	}
}

// second returns the version's date as clients see it.
func (r *Record) second() int64 { return time.Unix(0, r.Meta.Modified).Unix() }

// handOver gives the next head its cut and its carry.
func (r *Record) handOver(next *History, origin Ballot, admitted []Ballot) *History {
	assert.True(!r.LastInvited().Above(origin), "a head is above the riders of the last, or it would void a later version (rule V20)")
	r.sortRiders(next, admitted)
	old := r.Head()
	next.Cut, next.Buried = old.Cut, old.Gone
	next.Edited, next.HasCopies = old.Edited, old.HasCopies
	if !old.Awaits.IsZero() {
		next.Gone = append(slices.Clip(next.Gone), old.Awaits)
	}
	if len(next.Gone) > 0 || !r.HasVersion() {
		next.Edited = origin.Date()
		next.Cut = origin
	}
	if r.HasVersion() && old.ID != next.ID && !slices.Contains(next.Gone, old.ID) {
		next.Carried = r.asRow()
	}
	return next
}

// asRow keeps the head's ballot, so that the row has any mark that a round has given the file since it was written.
func (r *Record) asRow() *Record {
	row, id := *r, r.VersionID()
	row.Origin, row.Lineage, row.Blind, row.Seams, row.History = id, nil, false, nil, &History{ID: id}
	return &row
}

// burial is the ballot of a row's tombstone. No id is used twice, so nothing ever needs to pass it.
func burial() Ballot { return Ballot{Window: math.MaxUint32} }

// IsBurial reports whether the record is a row's tombstone.
func (r *Record) IsBurial() bool { return r.Ballot == burial() }

// Carry yields the rows that must be stored with a key's head. They take its stamp.
func (r *Record) Carry(k Key) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		give := func(id Ballot, row Record) bool {
			row.Stamp = r.Stamp
			return yield(Entry{Key: k.Row(id), Record: row})
		}
		if row := r.Carried(); r.History == nil || row != nil && !give(row.Origin, *row) {
			return
		}
		for _, id := range r.History.Buried {
			end := burial()
			if slices.Contains(r.History.Voided, id) {
				end = voiding()
			}
			if !give(id, Record{Ballot: end, Origin: end}) {
				return
			}
		}
	}
}

// Inherited returns the ids of the versions that a head names, and that earlier heads have made. It needs the carry.
func (r *Record) Inherited() []Ballot {
	h := r.Head()
	ids := slices.Concat(h.Gone, h.Buried)
	if r.HasVersion() && h.ID != r.Origin {
		ids = append(ids, h.ID)
	}
	if h.Carried != nil {
		ids = append(ids, h.Carried.Origin)
	}
	return ids
}

// Carried returns the row that a head carries, or nil.
func (r *Record) Carried() *Record {
	if r.History == nil {
		return nil
	}
	return r.History.Carried
}

// CarriedBody returns the inline body of that row, if this copy has it.
func (r *Record) CarriedBody() []byte {
	if row := r.Carried(); row != nil {
		return row.Inline
	}
	return nil
}

// SetCarriedBody changes only this copy of a head.
func (r *Record) SetCarriedBody(body []byte) {
	if r.Carried() != nil {
		r.History = new(*r.History)
		r.History.Carried = new(*r.History.Carried)
		r.History.Carried.Inline = body
	}
}

// Abridge leaves out of this copy of a head what only a write needs.
func (r *Record) Abridge() {
	if h := r.History; h != nil && (h.Carried != nil || len(h.Buried) > 0) {
		r.History = new(*h)
		r.History.Carried, r.History.Buried, r.History.Abridged = nil, nil, true
	}
}

// IsAbridged reports whether Abridge has left anything out.
func (r *Record) IsAbridged() bool { return r.History != nil && r.History.Abridged }

// IsPartial reports whether this copy lacks something without which it cannot be committed.
func (r *Record) IsPartial() bool { return r.LacksInline() || r.IsAbridged() }
