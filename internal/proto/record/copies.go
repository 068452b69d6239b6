package record

import "slices"

//msgp:ignore Listed Histories VersionPlan Hole

// This file says what a standby must do to have the versions of its source (rule S7). It sends nothing, and reads no clock.

// Placing is what the copy of a version takes from its source's head.
type Placing struct {
	// Null stands in for the window's mode, which may have changed since the version was written.
	Null bool
	// These are for the new head's History.
	CopyOf      Ballot
	CopiedAfter uint64
	// Fills, unless it is zero, is the id that an edit's head awaits, or under which a copy becomes a row with the Tenure.
	Fills Ballot `json:",omitzero"`
	// Without Fills, Tenure is for AdoptTenure.
	Tenure Tenure `json:",omitzero"`
}

// Placing returns what Place has noted.
func (r *Record) Placing() Placing {
	h := r.Head()
	return Placing{Null: h.ID == h.Null, CopyOf: h.CopyOf, CopiedAfter: h.CopiedAfter, Fills: h.Awaits, Tenure: h.Tenure}
}

// Place notes a Placing in an original that is on its way to a standby.
func (r *Record) Place(p Placing) {
	r.History = &History{ID: r.VersionID(), CopyOf: p.CopyOf, CopiedAfter: p.CopiedAfter, Awaits: p.Fills, Tenure: p.Tenure}
	if p.Null {
		r.History.Null = r.History.ID
	}
}

// State is Source for a key with all its versions. It is equal at two sites only if every version is.
func (r *Record) State() Source {
	s := r.Source()
	if h := r.History; h != nil {
		s.Origin = h.CopyOf
		if s.Origin.IsZero() {
			s.Origin = r.Origin
		}
	}
	return s
}

// Listed is as much of a version as a standby's worker compares.
type Listed struct {
	// ID is its own site's.
	ID         Ballot
	Source     Source
	Tags       Tags
	Size       int64
	Null, Lost bool
	Lock       Lock `json:",omitzero"`
}

// Listed describes one of this head's versions.
func (h History) Listed(version *Record) Listed {
	id := version.VersionID()
	return Listed{
		ID: id, Source: version.Source(), Tags: version.Meta.Tags(), Size: version.Size,
		Null: id == h.Null, Lost: version.Lost, Lock: version.Meta.Lock(),
	}
}

// Date is that of the client's write. It rises with a key's ids at both sites.
func (v Listed) Date() int64 { return v.Source.Origin.Date() }

// Histories is what a worker has read of a key, after it reserved the standby's head.
type Histories struct {
	// Have is the standby's, and Want the source's, oldest first. Both may leave out the same oldest versions.
	Have, Want []Listed
	// State is that of the source's head, and Intact is true of every answer of the source.
	State  Source
	Intact bool
	// Released reports whether an operator has let one of the standby's versions go.
	Released func(Listed) bool
	// Unproven says that the source may have gone back since it last had all of the standby's locks. At is the present.
	Unproven bool
	At       Moment
}

// VersionPlan has the steps that make a standby's key equal to its source's, in their order. Each list is oldest first.
type VersionPlan struct {
	// Retag has the source's versions under the standby's ids.
	Retag []Listed
	// Clear has the versions that are copied again, and a null version that makes way for another.
	// If a hole cannot be filled, it has all that are newer. Only a loss or a fail-back needs either.
	Clear []Listed
	// Fill has the missing versions that go beneath newer ones.
	Fill   []Hole
	Append []Listed
	Remove []Listed
	// Kept says that the key will still differ, by rule S4.
	Kept bool
	// KeepsLocks says that the standby has a lock in force which the source lacks, and may not have lifted (rule K5).
	KeepsLocks bool
}

// Hole is one of the source's versions, and its place among the standby's ids. The worker draws the place's Write.
type Hole struct {
	Listed
	Place Ballot
}

// Plan is rule S7.
func (h *Histories) Plan() (p VersionPlan) {
	wanted, held := map[Ballot]Listed{}, map[Ballot]bool{}
	for _, v := range h.Want {
		wanted[v.Source.Origin] = v
	}
	var newest, pinned int64 // the dates of the standby's newest version, and of the newest that must stay where it is
	var locked int64         // that of the newest whose lock is kept
	want := h.Want
	for _, v := range h.Have {
		original, isWanted := wanted[v.Source.Origin]
		mayGo := h.Intact && !original.Lost
		switch lock := original.Lock.Join(v.Lock, h.At); {
		case lock != original.Lock && (h.Unproven || !h.Intact):
			p.KeepsLocks, locked = true, v.Date()
			if v.Null { // another null version would replace it, so that is copied under its id
				want = slices.Clone(want)
				for i := range want {
					want[i].Null = false
				}
			}
			p.Kept = p.Kept || !mayGo || isWanted && v.Lost
			if h.Intact && isWanted && v.Source.Before(original.Source) {
				original.ID, original.Lock = v.ID, lock
				p.Retag = append(p.Retag, original)
			}
		case !isWanted:
			mayGo = h.showsRemoval(v)
			p.Kept = p.Kept || !mayGo
			if mayGo {
				p.Remove = append(p.Remove, v)
			}
		case original.Source.Before(v.Source): // tags never go back, so the version must be copied again
			mayGo = mayGo && h.Released(v)
			p.Kept, isWanted = p.Kept || !mayGo, !mayGo
		case v.Lost && !original.Lost:
			p.Kept, isWanted = p.Kept || !mayGo, !mayGo
		case original.Source != v.Source:
			original.ID = v.ID
			p.Retag = append(p.Retag, original)
		}
		if original.Lost && !v.Lost && (!h.Intact || !h.Released(v)) {
			p.Kept = true
		}
		held[v.Source.Origin], newest = isWanted, v.Date()
		if !mayGo {
			pinned = v.Date()
		}
	}
	for i, v := range want {
		switch {
		case held[v.Source.Origin], v.Lost && v.Date() < newest:
		case v.Date() <= pinned:
			p.Kept = true
		case p.fill(h.Have, want[i:], held):
			return p
		case v.Date() <= locked:
			p.Kept = true
		default:
			isOlder := func(other Listed) bool { return other.Date() < v.Date() }
			p.Append, p.Clear = want[i:], slices.DeleteFunc(slices.Clone(h.Have), isOlder)
			p.Remove = slices.DeleteFunc(p.Remove, func(other Listed) bool { return !isOlder(other) })
			return p
		}
	}
	return p
}

// fill plans the copies of the versions from the first missing one on, and clears no other for them. It changes nothing,
// and reports false, if the standby's ids or its null version leave no room.
func (p *VersionPlan) fill(have, want []Listed, held map[Ballot]bool) bool {
	newest := int64(0)
	if len(have) > 0 {
		newest = have[len(have)-1].Date()
	}
	missing := slices.DeleteFunc(slices.Clone(want), func(v Listed) bool { return held[v.Source.Origin] || v.Lost && v.Date() < newest })
	isMissing, lacksNull := map[Ballot]bool{}, false
	for _, v := range missing {
		isMissing[v.Source.Origin], lacksNull = true, lacksNull || v.Null && v.Date() <= newest
	}
	isCleared := func(v Listed) bool {
		return isMissing[v.Source.Origin] || v.Null && lacksNull && slices.Contains(p.Remove, v)
	}
	rest := slices.DeleteFunc(slices.Clone(have), isCleared)
	if lacksNull && slices.ContainsFunc(rest, func(v Listed) bool { return v.Null }) {
		return false
	}
	var holes []Hole
	var below uint64 // the counter of the last id that is older than the hole
	for i, v := range missing {
		for len(rest) > 0 && rest[0].Date() < v.Date() {
			below, rest = rest[0].ID.Counter, rest[1:]
		}
		if len(rest) == 0 {
			break
		}
		// An id is dated no earlier than its source's, and leaves room for the holes that follow.
		from, above := max(below, v.Source.Origin.Counter), rest[0].ID
		if from+1 >= above.Counter {
			return false
		}
		below = from + max(1, (above.Counter-from)/uint64(len(missing)-i+1))
		holes = append(holes, Hole{v, Ballot{Window: above.Window, Counter: below}})
	}
	p.Fill, p.Append = holes, missing[len(holes):]
	p.Clear = slices.DeleteFunc(slices.Clone(have), func(v Listed) bool { return !isCleared(v) })
	p.Remove = slices.DeleteFunc(slices.Clone(p.Remove), isCleared)
	return true
}

// showsRemoval is rule S4 for a version that the source lacks. A head from before the version has not removed it.
func (h *Histories) showsRemoval(v Listed) bool {
	return h.Intact && (h.State == Source{} || h.State.Origin.Date() >= v.Date() || h.Released(v))
}
