package config

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Window Planned Vouch RouteRef

// RouteID names a route. An id is never reused.
type RouteID uint64

// Quorum is how many of a window's three owners suffice.
const Quorum = 2

// Owners are the three distinct servers of a window.
type Owners [3]ServerID

// Has reports whether id is one of the owners.
func (o Owners) Has(id ServerID) bool { return o[0] == id || o[1] == id || o[2] == id }

// Window is a fixed window. Only a write-off ever changes it, and it ends where its successor starts.
type Window struct {
	Num     record.WindowNum
	Start   Time
	Owners  Owners
	FixedAt Version
	// Loan marks a window whose owners will hand the route back. It never completes, so old bytes stay where they are.
	Loan bool
	// Closed marks a window that serves only the check that its bucket is empty, before the bucket is deleted.
	Closed bool
	// Periodic marks a renewal that was due by time alone. The window before it was complete.
	Periodic bool
	// WrittenOff marks, by place, the owners that an operator has chosen to do without. They never count for it again.
	WrittenOff [3]bool
	// Back and Plan are those of the Planned that it was, if any. They are only shown to operators.
	Back bool
	Plan PlanID
	// OpenEra is the first era that was not closed when it was fixed. No record is first sent under it with an older blob (rule B2).
	OpenEra record.Era
	// Versioning is its bucket's as it was fixed. A write takes the mode of its window (rule V1).
	Versioning record.Versioning
	// Standby is the cluster's role as it was fixed. Such a window serves only a standby's workers (rule S1).
	Standby bool
}

// Quorum returns how many of the window's owners a query or pull must hear from.
func (w *Window) Quorum() int {
	left := 0
	for _, off := range w.WrittenOff {
		if !off {
			left++
		}
	}
	return min(left, Quorum)
}

// IsRestoring reports whether one of the route's windows has lost every owner, so that its records can come only from backups.
func (r *Route) IsRestoring() bool {
	return slices.ContainsFunc(r.Windows, func(w Window) bool { return w.Quorum() == 0 })
}

// Counts reports whether a server that counts since the given version is one of the window's voters (rule 8).
func (w *Window) Counts(id ServerID, since Version) bool {
	place := slices.Index(w.Owners[:], id)
	return place >= 0 && !w.WrittenOff[place] && w.FixedAt > since
}

// Planned is a window that may still be changed or cancelled. Its owners pre-copy, and nobody serves it.
type Planned struct {
	Plan   PlanID // 0 if the controller planned it by itself
	Start  Time
	Owners Owners
	Loan   bool
	Back   bool // it hands back what its plan moved
}

// Vouch lets a restarted server count again for a route's older windows. It lapses at the server's next boot.
type Vouch struct {
	Server ServerID
	Boot   Version
	// Resumed means that the vouch reaches behind the boots whose disk was in doubt, on an operator's word.
	Resumed bool
}

// Route is a span of keys and the chain of windows that own it.
//
//	Floor() <= AllPulled <= Settled <= Last().Num
//	Opened <= Last().Num
type Route struct {
	ID   RouteID
	Span record.Span
	Born Version // the version that made it, with its bucket or by a split
	// Windows is never empty. Its numbers are consecutive from the floor, and its starts never fall.
	Windows   []Window
	Settled   record.WindowNum // two of its owners have pulled
	AllPulled record.WindowNum // all three have
	Opened    record.WindowNum // the controller has declared it open, whatever the clocks say
	Planned   []Planned        // in order of start
	Vouched   []Vouch
	Upgrade   *Upgrade `msg:",omitempty"` // nil unless its bucket was made in format 1
	// SettledAt is when a window last settled. FloorSince is when the floor did, and FormerFloor when the one before it did.
	// None is kept below SettledAtFormat.
	SettledAt   Time `msg:",omitempty"`
	FloorSince  Time `msg:",omitempty"`
	FormerFloor Time `msg:",omitempty"`
	// VersionedFrom is the first versioned window, or zero.
	VersionedFrom record.WindowNum `msg:",omitempty"`
	// FloorAt is the version that raised the floor. It is zero for a bucket's first, and for one from before format 5.
	FloorAt Version `msg:",omitempty"`
	// HeldFrom is the FloorAt of the oldest floor since which the present floor's owners have every hint (rule F5).
	HeldFrom Version `msg:",omitempty"`
}

// Floor returns the last window that completed.
func (r *Route) Floor() record.WindowNum { return r.Windows[0].Num }

// Last returns the last fixed window.
func (r *Route) Last() *Window { return &r.Windows[len(r.Windows)-1] }

// Window returns window n, or nil if it is below the floor or not yet fixed.
func (r *Route) Window(n record.WindowNum) *Window {
	if n < r.Floor() || n > r.Last().Num {
		return nil
	}
	return &r.Windows[n-r.Floor()]
}

// Current returns the window that is open at now, or a later one that is known to have opened.
func (r *Route) Current(now Time, opened record.WindowNum) *Window {
	opened = max(opened, r.Settled, r.Opened)
	i := len(r.Windows) - 1
	for r.Windows[i].Num > opened && r.Windows[i].Start > now {
		i--
	}
	return &r.Windows[i]
}

// Consulted returns the windows that a query under window c must hear from: from the settled one to c (rule 2).
func (r *Route) Consulted(c record.WindowNum) []Window {
	return r.Windows[r.Settled-r.Floor() : c-r.Floor()+1]
}

// OwnedBefore reports whether the server owns a window of the chain that was fixed before a version.
func (r *Route) OwnedBefore(id ServerID, v Version) bool {
	return slices.ContainsFunc(r.Windows, func(w Window) bool { return w.FixedAt < v && w.Owners.Has(id) })
}

// OwnersOf returns the distinct owners of the windows, the latest window's first.
func OwnersOf(windows []Window) []ServerID {
	ids := make([]ServerID, 0, 6)
	for i := len(windows) - 1; i >= 0; i-- {
		for _, id := range windows[i].Owners {
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// Voter is a server that has answered, and the version since which its answer said that it counts.
type Voter struct {
	Server ServerID
	Since  Version
}

// Votes returns how many of the voters, who must be distinct, count for w.
func (w *Window) Votes(voters []Voter) (n int) {
	for _, v := range voters {
		if w.Counts(v.Server, v.Since) {
			n++
		}
	}
	return n
}

// Covered reports whether the voters include a quorum of every one of the windows.
func Covered(windows []Window, voters []Voter) bool {
	for i := range windows {
		if windows[i].Votes(voters) < windows[i].Quorum() {
			return false
		}
	}
	return true
}
