package record

import (
	"fmt"
)

//msgp:vartuple Source
//msgp:ignore CopyVerdict

// This file says when a standby's copy may be replaced (rules S2 and S4). It sends nothing, and reads no clock.

// Source names one state of a file in the same way at both sites. The zero Source names none.
type Source struct {
	// Origin is the file's version id or origin, at the site where a client wrote it.
	Origin Ballot
	// Tagged is the counter of the last change of its tags, or zero.
	Tagged uint64
}

// String is empty for the zero Source.
func (s Source) String() string {
	if s == (Source{}) {
		return ""
	}
	return fmt.Sprintf("%s.%x.%x", s.Origin, s.Origin.Attempt, s.Tagged)
}

// Counter is what the ballot of a copy must count past, so that later writes at its site are dated after it.
func (s Source) Counter() uint64 { return max(s.Origin.Counter, s.Tagged) }

// Before compares dates, since each site numbers its own windows.
func (s Source) Before(o Source) bool {
	if s.Origin == o.Origin {
		return s.Tagged < o.Tagged
	}
	return s.Origin.Date() < o.Origin.Date()
}

// Source returns the state that a record has, or is a copy of.
func (r *Record) Source() Source {
	s := Source{Origin: r.Origin}
	if r.From != nil {
		s = *r.From
	} else if r.HasVersion() {
		s.Origin = r.VersionID()
	}
	s.Tagged = max(s.Tagged, r.Meta.RetaggedAt())
	return s
}

// CopyVerdict is what a worker does about a key.
type CopyVerdict uint8

// The verdicts.
const (
	CopyIsCurrent CopyVerdict = iota
	CopyIsDue                 // the source's record must be written, even if that is nothing over nothing
	CopyIsKept                // since it may be the only good one
)

// JudgeCopy compares the record that a worker has reserved with the one that it has then read from the source.
// intact is what that same answer says of the source's history. released means that an operator has let the copy go.
func JudgeCopy(present, source *Record, intact, released bool) CopyVerdict {
	have, want := present.Source(), source.Source()
	absent := want == Source{}
	switch {
	case source.Lost && present.Live && !present.Lost && (!intact || !released):
		return CopyIsKept
	case !absent && have == want && present.Live == source.Live && !present.Lost:
		return CopyIsCurrent
	case !present.HasVersion(), !absent && !want.Before(have):
		return CopyIsDue
	case intact && (absent || released):
		return CopyIsDue
	case intact && present.From != nil && source.From == nil && want.Origin.Above(have.Origin):
		// A write under a later window can have an earlier date, if the clocks have been set back.
		return CopyIsDue
	}
	return CopyIsKept
}
