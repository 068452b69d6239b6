package coord

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
)

// trail is a long call's proof that no plain write has come since the call was in time (rule L5).
// It starts at a place, and moves on along lineages. The zero trail proves nothing.
type trail struct {
	start place
	// proven is the succession of the last value that the trail has reached. A lower origin proves nothing: that value
	// may yet lose to a plain write with a lower ballot.
	proven []record.Ballot
	// asked is the window of the last answer. Any write that the trail has not seen is stamped no earlier.
	asked record.WindowNum
	// mixed is as in a Sight.
	mixed bool
}

// blindMark is a bit of a ballot's Attempt. It shows in later lineages which values may have been Blind.
const blindMark = 1

// mayBeBlind judges a value of which only the origin is known. A program of format 4 sets blindMark at random.
func (t trail) mayBeBlind(origin record.Ballot) bool { return t.mixed || origin.Attempt&blindMark != 0 }

// reach is the longest distance that one answer can prove.
func (t trail) reach() int {
	if t.mixed {
		return 1
	}
	return keptLineage
}

func (t trail) broken() bool { return t.start.window == 0 }

func (t trail) has(origin record.Ballot) bool {
	return t.start.follows(origin) || slices.Contains(t.proven, origin)
}

// distance returns how many values lead from the trail's end to v. It is negative if a plain write may be among them.
func (t trail) distance(v *record.Record) int {
	succession := successionOf(v)
	n := slices.IndexFunc(succession, t.has)
	if n > 0 && (v.Blind || slices.ContainsFunc(succession[1:n], t.mayBeBlind)) {
		return -1
	}
	return n
}

func (t trail) leadsTo(v *record.Record) bool { return t.distance(v) >= 0 }

// extended takes a value that may have come late. A broken trail stays so: the owners may forget what broke it.
func (t trail) extended(v *record.Record, asked record.WindowNum) trail {
	if !t.leadsTo(v) {
		return trail{}
	}
	if !t.has(v.Origin) {
		t.proven = successionOf(v)
	}
	t.asked = asked
	return t
}

// The bounds of a Pulse's rest between two queries.
const (
	longestRest  = Prompt / 4
	shortestRest = time.Millisecond
)

// nextRest paces a Pulse by the distance that its last query found, so that a busy key stays within the trail's reach.
func (t trail) nextRest(rest time.Duration, distance int) time.Duration {
	switch {
	case distance < 0 || distance > t.reach()/4:
		return max(rest/4, shortestRest)
	case distance <= t.reach()/16:
		return min(rest+rest/4, longestRest)
	}
	return rest
}
