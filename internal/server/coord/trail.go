package coord

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
)

// trail is a long call's proof that no plain write has come since the call was in time (rule L5).
// It is a place that moves on along lineages. The zero trail proves nothing.
type trail struct {
	place
	// mixed is as in a Sight. A program of format 4 sets blindMark at random.
	mixed bool
}

// blindMark is a bit of a ballot's Attempt. It shows in later lineages which values may have been Blind.
const blindMark = 1

func isMarkedBlind(origin record.Ballot) bool { return origin.Attempt&blindMark != 0 }

// distance returns how many values lead from the trail's end to v. It is negative if a plain write may be among them.
func (t trail) distance(v *record.Record) int {
	succession := successionOf(v)
	n := slices.IndexFunc(succession, t.follows)
	if n > 0 && (v.Blind || !t.mixed && slices.ContainsFunc(succession[1:n], isMarkedBlind)) {
		return -1
	}
	return n
}

func (t trail) leadsTo(v *record.Record) bool { return t.distance(v) >= 0 }

// extended takes a value that may have come late. A broken trail stays so: the owners may forget what broke it.
func (t trail) extended(v *record.Record) trail {
	if t.leadsTo(v) {
		t.value = t.value.Max(v.Origin)
	} else {
		t.place = place{}
	}
	return t
}

// The bounds of a Pulse's rest between two queries.
const (
	longestRest  = Prompt / 4
	shortestRest = time.Millisecond
)

// nextRest paces a Pulse by the distance that its last query found, so that a busy key's lineages overlap.
func nextRest(rest time.Duration, distance int) time.Duration {
	switch {
	case distance < 0 || distance > keptLineage/4:
		return max(rest/4, shortestRest)
	case distance < keptLineage/8:
		return min(rest+rest/4, longestRest)
	}
	return rest
}
