package handover

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/assert"
)

// state is how far an assignment has come. An owner of a new window goes through four assignments:
//
//	following                          copies ahead, until the window opens
//	pulling                            until it has read two owners of each unsettled window (rule 5)
//	following                          until all three owners have pulled
//	merging -> fetching -> finished    after which the controller may complete the window
//
// Then it follows again, as repair (rule 6). Every state reads its sources' change logs, but for ended.
type state uint8

const (
	following state = iota
	pulling
	merging  // reads both other owners to the end, so that the three agree on all that came before the window
	fetching // waits for the inline bodies of the records that it has merged
	finished
	ended // late answers are discarded
)

// event is what moves an assignment on.
type event uint8

const (
	heardEnough event = iota // the sources that the state needs have been read to the end
	gotBytes
	replaced // the config or the clock calls for another assignment, or for none
)

// firstState returns the state in which an assignment for a route's open window begins.
// counts says whether this server is a voter of that window, and boot is its last boot.
func firstState(r *config.Route, open *config.Window, milestones owner.Milestones, counts bool, boot config.Version) state {
	// A route's first window has nothing to pull, unless this server has restarted since.
	pulled := milestones.Pulled == open.Num || open.Num == 1 && open.FixedAt > boot
	switch {
	case counts && !pulled:
		return pulling
	case counts && r.AllPulled == open.Num && open.Num > max(milestones.Finished, r.Floor()):
		return merging
	}
	return following
}

// after returns the state that an event leads to, and false if the event cannot happen in this state.
func (s state) after(e event) (state, bool) {
	switch {
	case s == ended, e == replaced, s == pulling && e == heardEnough:
		return ended, true
	case s == merging && e == heardEnough:
		return fetching, true
	case s == fetching && e == gotBytes:
		return finished, true
	}
	return s, false
}

// advance is the only place where an assignment changes its state, and does all that goes with the change.
// The caller holds the lock.
func (h *Handover) advance(a *assignment, e event) {
	from, route := a.state, a.under.Route
	to, possible := from.after(e)
	assert.That(possible, "event %d reaches an assignment in state %d", uint8(e), uint8(from))
	if to == from {
		return
	}
	a.state = to
	h.fetching.Delete(route)
	switch to {
	case fetching:
		a.merged = h.Owner.LogEnd()
		h.fetching.Set(route, a)
		h.finisher.Notify()
	case finished:
		h.Owner.Finished(a.under)
		h.Changed.Add(route)
	case ended:
		h.assignments.Delete(route)
		for _, server := range a.sources {
			s := h.source(server)
			l, _ := s.links.Delete(route)
			s.awake.Delete(route)
			if s.copier != nil {
				s.copier.awake.Delete(route)
			}
			h.moveCursor(s, l)
		}
		if e == heardEnough {
			h.Owner.Pulled(a.under)
			h.Changed.Add(route)
		}
	}
}
