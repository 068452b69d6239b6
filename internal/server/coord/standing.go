package coord

import (
	"math"
	"time"

	"baton.example/baton/internal/proto/record"
)

// This file has rules P1 and P2. It sends nothing, and reads no clock.

// standing is what a call knows of its place. A later write is one that began once the call was no longer in time.
type standing struct {
	key record.Key
	// ballot is the place: every later write has a higher one. It is zero while the call has none.
	ballot record.Ballot
	// tags stands in for ballot towards changes of tags, if it is higher. A swap's reservation has seen those up to it.
	tags record.Ballot
	// own is the last ballot that the call itself has announced in time.
	own record.Ballot
	// floor is a window before which no later write is stamped. Under a higher floor, a later delete may have been forgotten.
	floor record.WindowNum
	// first is no lower than any ballot that was announced before the call's first query.
	first record.Ballot
	// hidden is set once a confirmed value has hidden the call. The owners may forget a delete before the call ends.
	hidden bool
}

// answer is what two owners have said to one of a call's queries.
type answer struct {
	key           record.Key
	window, floor record.WindowNum // of the query
	// announced is the query's ballot, unless that was only a guess at one.
	announced record.Ballot
	// hearsRivals says that counter covers other writes' announcements, as well as the key's record and promise.
	hearsRivals bool
	counter     uint64
	winner      *record.Record
	confirmed   bool
	// waited is the call's wait, by the end of the query. age is as in findings.
	waited, age time.Duration
	// mustTop says that the call can succeed beneath no other write, since it has a condition or makes a version.
	mustTop bool
}

// step is rule P1. No answer lowers a place.
func (s standing) step(a *answer) standing {
	if s.key != a.key {
		s = standing{key: a.key} // a bucket that has been made again numbers its windows afresh
	}
	if s.first.IsZero() && a.hearsRivals {
		s.first = record.Ballot{Window: a.window, Counter: a.counter, Write: math.MaxUint64, Attempt: math.MaxUint32}
	}
	switch {
	case a.isInTime():
		s.raise(a.window, a.winner.Ballot.Max(a.announced))
		s.own = s.own.Max(a.announced)
	case a.hadWinnerInTime() && (s.ballot.IsZero() || a.mustTop):
		s.raise(a.floor, a.winner.Ballot)
	case !s.follows(a.winner):
		s.hidden = s.hidden || a.confirmed && s.isHiddenBy(a.winner)
	case a.floor <= s.floor: // so the owners have forgotten no later delete (rule 7)
		s.floor = max(s.floor, a.window)
	}
	return s
}

// isInTime also holds for a late answer which shows that no other write has been announced since the call was in time.
// Only the owners of a window hear of its announcements.
func (a *answer) isInTime() bool {
	alone := a.hearsRivals && a.counter == 0 && a.floor == a.window
	return !Late(a.waited) || alone && !Late(a.waited-a.age)
}

// hadWinnerInTime reports whether an owner has had the winner and the floor since the call was in time. If a key has no record
// under its bucket's first floor, only the making of the bucket can have come between. That is judged as calls on buckets are.
func (a *answer) hadWinnerInTime() bool {
	return !Late(a.waited-a.age) || a.winner.Ballot.IsZero() && a.floor == 1 && !Overdue(a.waited-a.age)
}

// raise takes a window and a ballot that the owners had while the call was in time.
func (s *standing) raise(window record.WindowNum, ballot record.Ballot) {
	s.ballot = s.ballot.Max(ballot).Max(record.Ballot{Window: window})
	s.floor = max(s.floor, window)
}

// follows is rule P2: it reports whether a value and its tags are from before the place.
func (s *standing) follows(v *record.Record) bool {
	return s.followsBallot(v.Origin) && s.followsTags(v)
}

func (s *standing) followsBallot(b record.Ballot) bool {
	return !s.ballot.IsZero() && !b.Above(s.ballot)
}

func (s *standing) followsTags(v *record.Record) bool {
	return !v.Meta.RetaggedBy().Above(s.ballot.Max(s.tags))
}

// isHiddenBy reports whether a call with no condition can be put just before a value, or before one in its lineage.
// That write must have had no condition either, and must have taken its ballot in time, and after the call's first
// query. Otherwise it may be one that the call's own client had given up before.
func (s *standing) isHiddenBy(v *record.Record) bool {
	if s.first.IsZero() || v.History != nil { // with versions, every acknowledged write is one (rule V3)
		return false
	}
	if len(v.Lineage) == 0 || v.Blind {
		return v.Origin.Above(s.first)
	}
	n := len(v.Lineage)
	return 0 < n && n < keptLineage && v.Lineage[n-1].Above(s.first)
}

// precedes reports whether a version was made current by a write that took its place after the call's first query.
func (s *standing) precedes(v *record.Record) bool {
	switch {
	case s.first.IsZero():
		return false
	case v.History != nil && v.History.Restored.IsZero() && v.Began != 0:
		return v.Began > s.first.Counter
	}
	return v.CurrentSince().Above(s.first)
}
