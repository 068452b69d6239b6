package routes

import (
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

const (
	// OpenAfter is when the controller opens a window that has not settled, in case a wrong clock holds it shut.
	OpenAfter = 2 * core.FixAhead
	// ClosedFor is how long a bucket may stay closed with no word from the server that is deleting it.
	ClosedFor = 3 * time.Second
	// MaxUnsettled stops plans from lengthening the run of windows that every request must consult.
	MaxUnsettled = 8
	// MaxChain bounds a route's windows. With more it gets no planned one until the last completes, or has had floorWait to.
	MaxChain  = 32
	floorWait = time.Hour

	// A plan that starts within planNear makes a periodic renewal needless, whose new floor would void the pre-copy.
	planNear = 5 * time.Minute
	// RenewalBatch bounds the periodic renewals that go out together, once in each renewalGap.
	RenewalBatch = 500
	renewalGap   = time.Second
)

// review decides everything that is due on one route.
func (d *Draft) review(r *config.Route, windows []windowProgress) {
	settled := d.advance(r, windows)
	d.vouch(r, settled)
	if !d.Timed {
		d.passed(r, d.Elapsed+core.Tick) // all that follows gives a window its start, so it waits for a later round
		return
	}
	d.resumeUnasked(r)
	if r.Last().Closed {
		if d.lastedFor(r, ClosedFor) {
			d.renewNow(r, false)
		}
		return
	}
	if d.restaff(r, settled) {
		return
	}
	renewed := d.renewAfterRestart(r)
	if d.fixPlanned(r, settled) || renewed || d.enlistStandIn(r, settled, windows) {
		return
	}
	switch last := r.Last().Num; {
	case r.Floor() == last, r.Last().Loan && settled == last:
		d.renewPeriodically(r)
	case max(settled, r.Opened) < last && d.lastedFor(r, OpenAfter):
		d.Open(r, last)
	}
}

// fixPlanned fixes the first planned window that is due and could serve. Any before it, which wait for servers that
// are down or full, are dropped: its owners already include what they would have changed.
func (d *Draft) fixPlanned(r *config.Route, settled record.WindowNum) bool {
	ownersAnswer := d.Health.CountUp(r.Last().Owners) >= config.Quorum || d.swampsOwners(r)
	if !ownersAnswer || r.Last().Num-settled >= MaxUnsettled || d.heldForFloor(r) {
		return false
	}
	for i, p := range r.Moves() {
		if !d.reached(r, p.Start-config.Time(core.FixAhead)) || d.heldForRedeploy(r, p) {
			return false
		}
		if d.Health.CountUp(p.Owners) >= config.Quorum && !d.heldForRoom(r, p) {
			d.unplan(r, r.Moves()[:i+1])
			start := p.Start
			if start < d.Now-config.Time(core.FixAhead) {
				start = d.Now
			}
			fix := config.Fix{Route: r.ID, Start: start, Owners: d.staff(r, p.Owners), Back: p.Back, Plan: p.Plan}
			d.fixFor(r, config.HandBackTo(p.Owners, p.Loan), fix)
			return true
		}
	}
	return false
}

// heldForFloor keeps moves that come faster than they complete from starving the floor, without which nothing is forgotten.
// It holds only where waiting helps: a loan, or a window with an owner down, would not complete anyway.
func (d *Draft) heldForFloor(r *config.Route) bool {
	last := r.Last()
	return len(r.Windows) > MaxChain && !last.Loan && d.Health.CountUp(last.Owners) == len(last.Owners) && !d.lastedFor(r, floorWait)
}

// renewalDue returns when a window that starts at start is to be followed by a periodic renewal.
func renewalDue(c *config.Config, start config.Time) config.Time {
	return start + config.Time(c.Settings.RenewalPeriod())
}

// planIsNear reports whether a plan takes the place of a renewal that would start at the given time.
func planIsNear(c *config.Config, r *config.Route, start config.Time) bool {
	return len(r.Planned) > 0 && r.Planned[0].Start < start+config.Time(core.FixAhead+min(c.Settings.RenewalPeriod(), planNear))
}

// floorExpiry returns when a route needs a new floor for the sake of erase-within, whatever else is planned.
func floorExpiry(c *config.Config, r *config.Route) config.Time {
	return r.Windows[0].Start + config.Time(c.Settings.FloorLifetime())
}

// renewPeriodically renews a route whose last window is complete. With an owner down the renewal could not complete.
//
// A loan never completes, so it keeps every tombstone. Once the floor expires it gets a renewal that is no loan.
// The lender then drops the route's records, and copies them again for the hand-back, which stays planned.
// A silent lender's loans are left to replace, which paces the copying and finds room for it.
func (d *Draft) renewPeriodically(r *config.Route) {
	every, last := d.Config.Settings.RenewalPeriod(), r.Last()
	if last.Loan {
		every = d.Config.Settings.FloorLifetime()
	}
	due, ahead := r.Windows[0].Start+config.Time(every), config.Time(min(core.FixAhead, every/2))
	start := max(due, d.Now+ahead)
	if !d.reached(r, due-ahead) {
		// If the clocks have been put back since the last window was fixed, its start says nothing of its age.
		if !d.lastedFor(r, every+core.FixAhead) {
			return
		}
		start = d.Now + ahead
	}
	if d.Health.CountUp(last.Owners) < len(last.Owners) {
		return
	}
	if last.Loan && slices.ContainsFunc(r.Lenders(), func(id config.ServerID) bool { return !d.isUp(id) && !d.Resting(id) }) {
		return
	}
	if planIsNear(d.Config, r, start) && !d.reached(r, floorExpiry(d.Config, r)-ahead) {
		return
	}
	state := d.tracker.routes[r.ID]
	// A route that missed its turn takes a new one. Otherwise all that waited for one server would be renewed at once when it returns.
	if state.turn == 0 || state.turn < d.Elapsed-renewalGap {
		state.turn = d.tracker.renewals.next(d.Elapsed, min(renewalGap, every/4))
		d.tracker.routes[r.ID] = state
	}
	if d.passed(r, state.turn) {
		d.Delta.Fix = append(d.Delta.Fix, config.Fix{Route: r.ID, Start: start, Owners: last.Owners, Periodic: true})
	}
}

// pacer hands out turns, renewalBatch to each multiple of a gap.
type pacer struct {
	turn  time.Duration
	taken int
}

func (p *pacer) next(now, gap time.Duration) time.Duration {
	if p.turn <= now || p.taken == RenewalBatch {
		p.turn, p.taken = max(p.turn, now).Truncate(gap)+gap, 0
	}
	p.taken++
	return p.turn
}

// heldForRedeploy reports whether a planned window would bring a resting server in. If so, the route is reviewed again soon.
func (d *Draft) heldForRedeploy(r *config.Route, p config.Planned) bool {
	return slices.ContainsFunc(p.Owners[:], func(id config.ServerID) bool { return !r.Last().Owners.Has(id) && d.Resting(id) }) &&
		!d.passed(r, d.Elapsed+2*core.Tick)
}
