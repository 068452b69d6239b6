package record

import (
	"cmp"
	"time"
)

//msgp:vartuple Tenure

// Tenure says when a version has been current, since a history does not show the versions that have gone from it.
// It is from format 6. Its dates are Unix nanoseconds, and zero is none.
type Tenure struct {
	// Until is only in a row: the date of the version that last replaced it.
	Until int64
	// Away and Back are set if a removal has made the version current again: when it was first replaced, and when it last returned.
	Away, Back int64
	// Born is only in a head: since when the key has had some version without a break.
	Born int64
}

// longAgo stands for a date that nobody has noted.
const longAgo = 1

// Tenure returns what is known of a version's. A file from before versioning may have replaced others.
func (r *Record) Tenure() Tenure {
	if r.History == nil {
		return Tenure{Born: longAgo}
	}
	t := r.History.Tenure
	if t.Back == 0 && r.History.Restored.Above(r.History.ID) {
		t.Away, t.Back = longAgo, r.History.Restored.Date()
	}
	return t
}

// NoteTenure dates a head that has just been made to follow the last, and the row that it carries.
// heir is as in Removing. A restored version had a past elsewhere, which its date does not show.
func (r *Record) NoteTenure(last, heir *Record, restored bool) {
	old, next := last.Tenure(), &r.History.Tenure
	written := r.Source().Origin.Date()
	switch {
	case !r.HasVersion():
	case !last.HasVersion():
		next.Born = written
	case r.VersionID() == last.VersionID():
		*next = old
	case heir != nil:
		was := heir.Tenure()
		*next = Tenure{Away: cmp.Or(was.Away, was.Until, longAgo), Back: r.Origin.Date(), Born: old.Born}
		// If it was replaced within its second by a version that has gone already, nothing says what followed that.
		lostTrack := time.Unix(0, was.Until).Unix() == r.second() && was.Until != last.Source().Origin.Date()
		r.Meta.SharedSecond = r.Meta.SharedSecond || r.Live && lostTrack
	default:
		next.Born = old.Born
		if row := r.Carried(); row != nil {
			row.History.Tenure = Tenure{Until: written, Away: old.Away, Back: old.Back}
		}
	}
	if restored && r.HasVersion() {
		next.Born = longAgo
	}
}

// ForCopy returns what the source's head tells a standby, which may have missed versions that have gone.
func (r *Record) ForCopy() Tenure {
	t := r.Tenure()
	return Tenure{Away: t.Away, Back: t.Back, Born: cmp.Or(t.Born, longAgo)}
}

// UntilAtStandby returns how long a standby may take its head for the current version, given that version's row at the
// source. The row is the zero Record if it could not be read.
func (r *Record) UntilAtStandby(row *Record) int64 {
	have, want := r.Tenure(), row.Tenure()
	switch {
	case want.Until == 0:
		return r.Source().Origin.Date()
	case want.Back != 0 && (want.Away != have.Away || want.Back != have.Back):
		return max(want.Away, r.Source().Origin.Date())
	}
	return want.Until
}

// AdoptTenure narrows what NoteTenure has noted of a standby's head by what its source knows.
// The source's Until is for the row that the head carries.
func (r *Record) AdoptTenure(source Tenure) {
	if !r.HasVersion() {
		return
	}
	t := &r.History.Tenure
	if source.Born != 0 {
		t.Born = min(cmp.Or(t.Born, source.Born), source.Born)
	}
	if source.Back != 0 {
		t.Away, t.Back = source.Away, source.Back
	}
	if row := r.Carried(); row != nil && source.Until != 0 {
		row.History.Tenure.Until = min(row.History.Tenure.Until, source.Until)
	}
}
