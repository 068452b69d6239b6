package record

import (
	"slices"
	"time"
)

//msgp:vartuple Seam

// This file has the evidence by which a standby tells a write that has replaced its copy's original from one that came
// after that original was lost (rule S4). It sends nothing, and reads no clock.

// mostSeams covers a power cut after which the servers return one by one, each with a doubt of its own.
const mostSeams = 8

// rivalsWithin is how much earlier than a seam a copy may be dated, and pass for a concurrent write that found the same.
// No cluster restarts so fast.
const rivalsWithin = 500 * time.Millisecond

// Seam is where a key's first write after a doubt has joined what the disks had kept. Later writes hand it on.
type Seam struct {
	// Doubt is the version of the config that has last put two owners in doubt.
	Doubt uint64
	// Found is the Counter of the state that the write has replaced, or zero. Next is the date of the write.
	Found uint64
	Next  int64
	// Window is the one under which the write was committed.
	Window WindowNum
}

// SeamsOfNext returns the seams of a value that replaces r under a window. No loss lies between two writes of one window,
// since owners that restart are given a new one.
func (r *Record) SeamsOfNext(doubt uint64, origin Ballot, window WindowNum) []Seam {
	n := len(r.Seams)
	if r.Origin.Window >= window || n > 0 && r.Seams[n-1].Doubt >= doubt {
		return r.Seams
	}
	seam := Seam{Doubt: doubt, Found: r.Source().Counter(), Next: origin.Date(), Window: window}
	return append(slices.Clone(r.Seams[max(0, n+1-mostSeams):]), seam)
}

// MayHaveLost reports whether the key may have gone on without a standby's copy, at a doubt after the version cleared.
func (r *Record) MayHaveLost(copied *Record, cleared uint64) bool {
	have := copied.Source()
	for i, s := range r.Seams {
		// A window alone proves nothing: it may be the other site's, or one whose number a rollback has given out again.
		isLater := copied.From != nil && have.Origin.Window >= s.Window && int64(have.Counter()) >= s.Next-int64(rivalsWithin)
		cameAfter := isLater || have.Origin.Date() == s.Next || int64(have.Tagged) >= s.Next
		switch {
		case s.Doubt <= cleared:
		case have.Counter() > s.Found && !cameAfter:
			return true
		case have.Counter() < s.Found && i == 0 && len(r.Seams) == mostSeams: // the seam that would tell may have gone
			return true
		}
	}
	return false
}
