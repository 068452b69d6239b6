// Package routes decides who owns each route, and takes its windows from planned to complete (rules 5 to 8).
package routes

import (
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Tracker is what a controller knows of the routes. Any task may use its progress and loads.
type Tracker struct {
	term     *core.Term
	progress *progress
	loads    *loads

	routes     map[config.RouteID]routeState
	splits     []config.PlanID // the plans whose split is still to come
	renewals   pacer
	maintained time.Duration
	nextMark   time.Duration // when the history may be marked again
	byClock    *timers[config.Time]
	byElapsed  *timers[time.Duration]

	// These are as noticePresences last saw them.
	presence       []core.Presence
	fullStandIns   []int
	serversChanged time.Duration
}

type routeState struct {
	last      record.WindowNum
	seen      time.Duration // when this term first saw that window
	unsettled time.Duration // since when it has waited for a window to settle
	turn      time.Duration // when it may be renewed, once that is due; 0 until then
}

// NewTracker returns one that has yet to observe its first config.
func NewTracker(t *core.Term) *Tracker {
	return &Tracker{
		term:     t,
		progress: &progress{windows: map[config.RouteID][]windowProgress{}, news: core.RouteSet{}},
		loads:    &loads{readings: map[config.RouteID][]reading{}, outgrown: map[config.RouteID]time.Duration{}},
		routes:   map[config.RouteID]routeState{}, byClock: newTimers[config.Time](), byElapsed: newTimers[time.Duration](),
	}
}

// Hear records a server's report. c is no older than the reporter's config.
func (t *Tracker) Hear(c *config.Config, from config.ServerID, report *wire.Report) {
	t.progress.add(c, from, report.Progress, t.term.Rt.Elapsed())
	t.loads.add(c, from, report.Loads, t.term.Rt.Elapsed())
}

// LoadOf returns a route's size and traffic, as reported in this term.
func (t *Tracker) LoadOf(r *config.Route) Load { return t.loads.of(r) }

// Observe takes note of the routes that differ between a config and the next.
func (t *Tracker) Observe(before, next *config.Config, changed []config.RouteID) {
	now, inherited := t.term.Rt.Elapsed(), t.waitsOfHalves(before, next, changed)
	for _, id := range changed {
		old, r := before.Route(id), next.Route(id)
		if r == nil {
			delete(t.routes, id)
			t.byClock.remove(id)
			t.byElapsed.remove(id)
			if old != nil {
				t.loads.forget(old, next.RoutesIn(old.Span))
			}
			continue
		}
		state := t.routes[id]
		if state.last != r.Last().Num {
			state.last, state.seen, state.turn = r.Last().Num, now, 0
		}
		if since, isHalf := inherited[id]; isHalf {
			state.unsettled = since
		} else if old == nil || old.Settled != r.Settled || old.Settled == old.Last().Num {
			state.unsettled = now
		}
		t.routes[id] = state
	}
	t.splits = t.splits[:0]
	for p := range next.Plans() {
		if p.Bucket != 0 {
			t.splits = append(t.splits, p.ID)
		}
	}
}

// waitsOfHalves returns, for the halves of routes that were split as they waited for a window to settle, when that wait
// began. If it began anew, each split would put off the vouch that a stalled route's requests are waiting for.
func (t *Tracker) waitsOfHalves(before, next *config.Config, changed []config.RouteID) map[config.RouteID]time.Duration {
	waits := map[config.RouteID]time.Duration{}
	for _, id := range changed {
		parent := before.Route(id)
		if parent == nil || next.Route(id) != nil || parent.Settled == parent.Last().Num {
			continue
		}
		for _, half := range next.RoutesIn(parent.Span) {
			if half.Settled == parent.Settled {
				waits[half.ID] = t.routes[id].unsettled
			}
		}
	}
	return waits
}

// Draft adds decisions on routes to a draft.
type Draft struct {
	*core.Draft
	tracker    *Tracker
	created    map[string]bool                   // bucket names
	placer     *place.Placer                     // nil until needed
	reservedIn *place.Placer                     // the placer whose rooms allow for the moves that are planned or under way
	reported   core.Usages                       // nil until needed
	presence   []core.Presence                   // nil until needed
	spared     place.Rooms                       // nil until needed
	standIns   *place.Reserves                   // nil until needed
	copying    map[config.ServerID]core.RouteSet // of the lenders that have been asked about
}

// In returns the routes' part of a draft. A draft has only one.
func (t *Tracker) In(d *core.Draft) *Draft {
	return &Draft{Draft: d, tracker: t, created: map[string]bool{}, copying: map[config.ServerID]core.RouteSet{}}
}

// ForgetPlacement discards the placer, whose counts or view of the servers no longer hold.
func (d *Draft) ForgetPlacement() { d.placer, d.presence, d.standIns = nil, nil, nil }

// Maintain takes one kind of decision that nobody has ordered, such as replacing a dead server.
// These wait for a draft in which no route is claimed.
func (d *Draft) Maintain() {
	if !d.IsFree() {
		return
	}
	d.splitAsPlanned()
	if !d.IsFree() || d.Elapsed-d.tracker.maintained < core.MaintainEvery {
		return
	}
	d.tracker.maintained = d.Elapsed
	d.releaseOldHolders()
	for _, task := range []func(){d.replace, d.relieveFull, d.splitOutgrown, d.separate} {
		if d.IsFree() {
			task()
		}
	}
}

// Review reviews the dirty routes, and returns them.
func (d *Draft) Review() []config.RouteID {
	t, dirty := d.tracker, d.Term.Dirty
	d.noticePresences()
	t.progress.collect(dirty)
	t.byClock.collect(d.Now, dirty)
	t.byElapsed.collect(d.Elapsed, dirty)
	// A server would not count for a window fixed in the delta that boots it.
	if len(dirty) == 0 || len(d.Delta.Boots)+len(d.Delta.GiveUp) > 0 {
		return nil
	}
	ids := dirty.Sorted()
	d.Term.Dirty = core.RouteSet{}
	for _, id := range ids {
		r := d.Config.Route(id)
		windows := t.progress.of(id, r)
		// A claimed route changes in this delta, which makes it dirty again.
		if _, claimed := d.Claimed[id]; r != nil && !claimed {
			d.review(r, windows)
		}
	}
	return ids
}

// reached reports whether a time of day has come. If not, the route is reviewed when it does.
func (d *Draft) reached(r *config.Route, at config.Time) bool {
	return d.tracker.byClock.reached(r.ID, at, d.Now)
}

// passed is like reached, for the monotonic clock.
func (d *Draft) passed(r *config.Route, at time.Duration) bool {
	return d.tracker.byElapsed.reached(r.ID, at, d.Elapsed)
}

// lastedFor reports whether the route's last window was fixed at least that long ago, as far as this term has seen.
func (d *Draft) lastedFor(r *config.Route, span time.Duration) bool {
	return d.passed(r, d.tracker.routes[r.ID].seen+span)
}

// renewNow appends a window with the same owners, and opens it at once, and with it any that was waiting for its start.
// It must be the draft's first Fix of the route.
func (d *Draft) renewNow(r *config.Route, closed bool) {
	last := r.Last()
	d.Delta.Fix = append(d.Delta.Fix, config.Fix{Route: r.ID, Start: d.Now, Owners: last.Owners, Loan: last.Loan, Closed: closed})
	d.Open(r, last.Num+1)
}

// Open opens a fixed window, whatever the servers' clocks say.
func (d *Draft) Open(r *config.Route, n record.WindowNum) {
	d.Delta.Open = append(d.Delta.Open, config.Progress{Route: r.ID, Window: n})
}
