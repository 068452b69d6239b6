package handover

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
)

// This file tells how far this server trails its fellow owners. It informs operators and redeploys, and no record's safety rests on it.
//
// One fellow is enough to go by: a write that was acknowledged without this server is on both of the others.

// lagAfter is how long a route may go without being found level. A quiet source is pinged twice as often.
const lagAfter = 2 * quietPingEvery

// level is how recently a route was level with one of its open window's owners. It passes from each assignment to the next.
type level struct {
	known bool
	// at is a time at which that owner had nothing that is not merged here by now. Until known, it is when the route was assigned.
	at time.Duration
	// turnedAway says that the disk has had no room for some entries since.
	turnedAway bool
}

// noteLevel records that this server has merged all that a source had at some time. The caller holds the lock.
func (a *assignment) noteLevel(source config.ServerID, at time.Duration) {
	// A pull also reads owners that do not count.
	if a.first != pulling && a.owners.Has(source) && (!a.level.known || at >= a.level.at) {
		a.level = level{known: true, at: at}
	}
}

// Lags reports whether this server may lack acknowledged records of a route that it owns, other than the latest few.
func (h *Handover) Lags() (lags bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	since := h.Runtime.Elapsed() - lagAfter
	h.assignments.Scan(func(_ config.RouteID, a *assignment) bool {
		lags = a.first != pulling && a.owners.Has(h.self) && (a.level.turnedAway || a.level.at < since)
		return !lags
	})
	return lags
}

// FarBehind returns this server's own routes, lent out or not, that have not been level for lagAfter though it has room.
func (h *Handover) FarBehind() (ids []config.RouteID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	cfg, since := h.Feed.Current(), h.Runtime.Elapsed()-lagAfter
	h.assignments.Scan(func(id config.RouteID, a *assignment) bool {
		if a.level.at >= since || a.level.turnedAway {
			return true
		}
		// A server that was cut off may not have heard of the loan yet.
		if r := cfg.Route(id); r != nil && r.Home().Has(h.self) {
			ids = append(ids, id)
		}
		return true
	})
	return ids
}

// Comparison follows some routes until each has merged what its owners had when the comparison began. It is for one task.
type Comparison struct {
	handover *Handover
	began    time.Duration
	left     []*config.Route
	// awaits reports whether a route is still waited for, unless it is level. a is nil if it has no assignment.
	awaits func(r *config.Route, a *assignment) bool
}

// CompareOwned begins a comparison of the routes that this server owns or has lent out.
func (h *Handover) CompareOwned() *Comparison {
	return h.compare(func(r *config.Route, a *assignment) bool {
		sitsOut := a == nil && r.Last().Loan
		return r.Last().Owners.Has(h.self) && !sitsOut || slices.Contains(r.Lenders(), h.self)
	})
}

// CompareLent begins a comparison of the routes that stand-ins are to hand back to this server, as far as it has room for them.
func (h *Handover) CompareLent() *Comparison {
	return h.compare(func(r *config.Route, a *assignment) bool {
		return (a == nil || !a.level.turnedAway) && slices.Contains(r.Lenders(), h.self)
	})
}

func (h *Handover) compare(awaits func(*config.Route, *assignment) bool) *Comparison {
	return &Comparison{handover: h, began: h.Runtime.Elapsed(), left: slices.Collect(h.Feed.Current().Routes()), awaits: awaits}
}

// Left returns the routes that are not level yet, and hurries them.
func (c *Comparison) Left() (ids []config.RouteID) {
	cfg := c.handover.Feed.Current()
	var left []*config.Route
	for _, was := range c.left {
		for _, r := range cfg.RoutesIn(was.Span) { // it may have been split
			if c.trails(r) {
				left, ids = append(left, r), append(ids, r.ID)
			}
		}
	}
	c.left = left
	return ids
}

func (c *Comparison) trails(r *config.Route) bool {
	h := c.handover
	h.mu.Lock()
	defer h.mu.Unlock()
	a, _ := h.assignments.Get(r.ID)
	switch {
	case !c.awaits(r, a):
		return false
	case a == nil:
		return true
	case a.level.known && a.level.at >= c.began:
		return false
	case a.first != pulling:
		for _, id := range a.sources {
			h.hurry(r.ID, id)
		}
	}
	return true
}
