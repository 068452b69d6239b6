package changes

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This file has the decisions of rules F3 to F6. It sends nothing, and reads no clock.

// closes is rule F3: whether a read that has found a ballot, under at least a floor, closes a hint.
// Until then the hint's record may be on one server alone, which may yet confirm it and log no new line.
func closes(h record.Hint, found record.Ballot, floor record.WindowNum) bool {
	return !h.Ballot.Above(found) || floor > h.Stamp
}

// reach is how far a pass has read a log.
type reach uint8

const (
	unheard reach = iota
	partWay
	toHead
)

// witness is what a pass knows of one server's log.
type witness struct {
	reach       reach
	gap, proven config.Version
}

// witnesses are in order of server id.
type witnesses []witness

// qualify is rule F4: whether a quorum of a window's owners, read at least so far, show all that they have taken
// under it since a baseline.
func (ws witnesses) qualify(w *config.Window, b Baseline, least reach) bool {
	votes := 0
	for _, id := range w.Owners {
		if x := ws[id-1]; x.reach >= least && x.gap <= b.Past && w.Counts(id, x.proven) {
			votes++
		}
	}
	return votes >= w.Quorum()
}

// cover is rule 2 over the logs.
func (ws witnesses) cover(r *config.Route, b Baseline) bool {
	windows := r.Consulted(r.Last().Num)
	for i := range windows {
		if !ws.qualify(&windows[i], b, toHead) {
			return false
		}
	}
	return true
}

// judge is what one pass knows, by which it judges every route.
type judge struct {
	witnesses
	gaps   []config.Version // those of the witnesses, and zero, in order
	config config.Version
	sent   config.Time
}

func newJudge(ws witnesses, version config.Version, sent config.Time) *judge {
	gaps := []config.Version{0}
	for _, w := range ws {
		gaps = append(gaps, w.gap)
	}
	slices.Sort(gaps)
	return &judge{ws, slices.Compact(gaps), version, sent}
}

// atFloor returns the baseline that names a route's floor. Its Past is the last gap before the floor was fixed, which
// most routes share. Any later gap will be of this config or a newer one.
func (j *judge) atFloor(r *config.Route, resolved config.Time) Baseline {
	later, _ := slices.BinarySearch(j.gaps, r.Windows[0].FixedAt)
	return Baseline{Seen: j.config, Past: j.gaps[later-1], Resolved: resolved}
}

// verdict is what a pass finds of one route.
type verdict struct {
	baseline         Baseline
	resync, resolved bool
	// heldByGaps says that only a new floor can resolve the route.
	heldByGaps bool
}

// route is rules F5 and F6. allRead says that the pass has read the key of each of the route's hints.
func (j *judge) route(r *config.Route, old Baseline, allRead bool) verdict {
	v := verdict{baseline: j.atFloor(r, old.Resolved)}
	floor := &r.Windows[0]
	isHeld := old.Seen != 0 && old.Seen >= r.HeldFrom
	switch {
	case old.Seen != 0 && old.Seen >= r.FloorAt: // the floor has not risen
	case isHeld && j.qualify(floor, old, toHead):
	case isHeld && j.qualify(floor, old, partWay): // reading on will spare the consumer a resync
		return verdict{baseline: old}
	case j.qualify(floor, v.baseline, toHead):
		v.resync = true
	default:
		return verdict{baseline: old, heldByGaps: j.isHeldByGaps(r, v.baseline)}
	}
	v.resolved = allRead && !r.HasWriteOff() && j.cover(r, v.baseline)
	if v.resolved {
		v.baseline.Resolved = j.sent
	}
	v.heldByGaps = !v.resolved && j.isHeldByGaps(r, v.baseline)
	return v
}

func (j *judge) isHeldByGaps(r *config.Route, atFloor Baseline) bool {
	pastAll := Baseline{Past: j.gaps[len(j.gaps)-1]}
	return r.Last().Num == r.Floor() && !j.cover(r, atFloor) && j.cover(r, pastAll)
}
