package record

import "slices"

// This file says how several saves become versions in one round (rule V20). A head invites the saves that wait behind
// it. Each stores its own row, which no head covers yet. The next head admits that row or voids it, for good.

// MostInvited bounds the saves that one head invites.
const MostInvited = 128

// Riders returns the ids under which the head has invited saves to store their rows.
func (r *Record) Riders() []Ballot {
	if r.History == nil || len(r.History.Invited) == 0 {
		return nil
	}
	return r.History.Invited[:len(r.History.Invited)-1]
}

// LastInvited is the lowest ballot under which a head may follow this one, or zero.
func (r *Record) LastInvited() (none Ballot) {
	if len(r.Riders()) == 0 {
		return none
	}
	return r.History.Invited[len(r.Riders())]
}

// NeedsNextHead reports whether rows may be left that only another head can bury or void (rule V7).
func (r *Record) NeedsNextHead() bool { return r.IsUnfinished() || len(r.Riders()) > 0 }

// RowOfRider returns the row of a save that this head has invited. save has that id as its origin.
func (r *Record) RowOfRider(save *Record) Record {
	row, next := save.asRow(), r.History.Invited[slices.Index(r.Riders(), save.Origin)+1]
	row.History.Tenure.Until, row.Meta.SharedSecond = next.Date(), true
	return *row
}

// sortRiders has the next head void the riders of this one, except those that it admits.
func (r *Record) sortRiders(next *History, admitted []Ballot) {
	old := r.Head()
	next.Rode, next.Voided = old.Rode, old.Void
	for _, id := range r.Riders() {
		if slices.Contains(admitted, id) {
			next.Rode = id
		} else {
			next.Void = append(next.Void, id)
		}
	}
	next.Gone = slices.Concat(next.Gone, next.Void)
}

// Admits reports whether this head has made a version of a rider, which the head of some origin had invited.
func (r *Record) Admits(rider, invitedBy Ballot) bool {
	return r.History != nil && len(r.Lineage) > 0 && r.Lineage[0] == invitedBy && !slices.Contains(r.History.Void, rider)
}

// voiding is the ballot of the tombstone in the place of a row that never was a version. Unlike a burial, it does not say
// that the save has taken effect, or that its bytes are dead.
func voiding() Ballot { return Ballot{Window: burial().Window, Counter: 1} }

// IsVoid reports whether the record is such a tombstone.
func (r *Record) IsVoid() bool { return r.Ballot == voiding() }
