package routes

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// windowProgress says which of a window's owners, by their place in Owners, have pulled for it and which have finished it.
type windowProgress struct {
	window           record.WindowNum
	pulled, finished [len(config.Owners{})]bool
	firstPull        time.Duration // when this term first heard of one
}

func count(owners [len(config.Owners{})]bool) (n int) {
	for _, done := range owners {
		if done {
			n++
		}
	}
	return n
}

// wanted reports whether news of window n can still change the route.
func wanted(r *config.Route, n record.WindowNum) bool {
	return r != nil && n > r.Floor() && n >= r.Settled && n <= r.Last().Num
}

// progress holds what servers have reported in this term about the windows that are under way.
type progress struct {
	mu      sync.Mutex
	windows map[config.RouteID][]windowProgress
	news    core.RouteSet
}

// add records a report. c is no older than the reporter's config.
func (p *progress) add(c *config.Config, server config.ServerID, reported []wire.RouteProgress, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, news := range reported {
		r := c.Route(news.Route)
		if t, slot := p.entryOf(r, news.Pulled, server); t != nil {
			t.pulled[slot], t.firstPull = true, cmp.Or(t.firstPull, now)
		}
		if t, slot := p.entryOf(r, news.Finished, server); t != nil {
			t.finished[slot] = true
		}
	}
}

// entryOf returns nil unless the window is wanted and the server owns it.
func (p *progress) entryOf(r *config.Route, n record.WindowNum, server config.ServerID) (*windowProgress, int) {
	if !wanted(r, n) || !r.Window(n).Owners.Has(server) {
		return nil, 0
	}
	i := slices.IndexFunc(p.windows[r.ID], func(t windowProgress) bool { return t.window == n })
	if i < 0 {
		i = len(p.windows[r.ID])
		p.windows[r.ID] = append(p.windows[r.ID], windowProgress{window: n})
	}
	p.news[r.ID] = struct{}{}
	return &p.windows[r.ID][i], slices.Index(r.Window(n).Owners[:], server)
}

// collect moves the routes with news into a set.
func (p *progress) collect(into core.RouteSet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.news) > 0 {
		maps.Copy(into, p.news)
		p.news = core.RouteSet{}
	}
}

// of returns a route's windows, after dropping those that are no longer wanted. r is nil if it has been deleted.
func (p *progress) of(id config.RouteID, r *config.Route) []windowProgress {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := slices.DeleteFunc(p.windows[id], func(t windowProgress) bool { return !wanted(r, t.window) })
	if len(kept) == 0 {
		delete(p.windows, id)
		return nil
	}
	p.windows[id] = kept
	return slices.Clone(kept)
}

// advance settles and completes windows, and returns the settled window as it will then be.
func (d *Draft) advance(r *config.Route, windows []windowProgress) record.WindowNum {
	settled, last := r.Settled, r.Last()
	var final windowProgress
	for _, t := range windows {
		// What was pulled onto disks that are written off is gone.
		if count(t.pulled) >= config.Quorum && r.Window(t.window).Quorum() == config.Quorum {
			settled = max(settled, t.window)
		}
		if t.window == last.Num {
			final = t
		}
	}
	if settled > r.Settled {
		d.Delta.Settle = append(d.Delta.Settle, config.Progress{Route: r.ID, Window: settled})
		d.Delta.SettledAt = d.Now
	}
	// An owner that no longer counts may have lost what it reported, and the renewal that it needs completes instead.
	if last.Loan || slices.ContainsFunc(last.Owners[:], func(id config.ServerID) bool { return !last.Counts(id, d.Config.Since(r, id)) }) {
		return settled
	}
	reached := config.Progress{Route: r.ID, Window: last.Num}
	switch {
	case r.AllPulled < last.Num && count(final.pulled) == len(last.Owners):
		d.Delta.AllPulled = append(d.Delta.AllPulled, reached)
	case r.AllPulled == last.Num && count(final.finished) == len(last.Owners):
		d.Delta.Complete = append(d.Delta.Complete, reached)
	}
	return settled
}
