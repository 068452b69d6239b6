package control

import (
	"maps"
	"slices"
	"sync"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

// tally says which of a window's owners, by their place in Owners, have pulled for it and which have finished it.
type tally struct {
	window           record.WindowNum
	pulled, finished [len(config.Owners{})]bool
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
	tallies map[config.RouteID][]tally
	news    routeSet
}

// credit records a report. c is no older than the reporter's config.
func (p *progress) credit(c *config.Config, server config.ServerID, reported []wire.RouteProgress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, news := range reported {
		r := c.Route(news.Route)
		if t, place := p.tallyOf(r, news.Pulled, server); t != nil {
			t.pulled[place] = true
		}
		if t, place := p.tallyOf(r, news.Finished, server); t != nil {
			t.finished[place] = true
		}
	}
}

// tallyOf returns nil unless the window is wanted and the server owns it.
func (p *progress) tallyOf(r *config.Route, n record.WindowNum, server config.ServerID) (*tally, int) {
	if !wanted(r, n) || !r.Window(n).Owners.Has(server) {
		return nil, 0
	}
	i := slices.IndexFunc(p.tallies[r.ID], func(t tally) bool { return t.window == n })
	if i < 0 {
		i = len(p.tallies[r.ID])
		p.tallies[r.ID] = append(p.tallies[r.ID], tally{window: n})
	}
	p.news[r.ID] = struct{}{}
	return &p.tallies[r.ID][i], slices.Index(r.Window(n).Owners[:], server)
}

// collect moves the routes with news into a set.
func (p *progress) collect(into routeSet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.news) > 0 {
		maps.Copy(into, p.news)
		p.news = routeSet{}
	}
}

// of returns a route's tallies, after dropping those that are no longer wanted. r is nil if it has been deleted.
func (p *progress) of(id config.RouteID, r *config.Route) []tally {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := slices.DeleteFunc(p.tallies[id], func(t tally) bool { return !wanted(r, t.window) })
	if len(kept) == 0 {
		delete(p.tallies, id)
		return nil
	}
	p.tallies[id] = kept
	return slices.Clone(kept)
}

// advance settles and completes windows, and returns the settled window as it will then be.
func (d *draft) advance(r *config.Route, tallies []tally) record.WindowNum {
	settled, last := r.Settled, r.Last()
	var final tally
	for _, t := range tallies {
		// What was pulled onto disks that are written off is gone.
		if count(t.pulled) >= config.Quorum && r.Window(t.window).Quorum() == config.Quorum {
			settled = max(settled, t.window)
		}
		if t.window == last.Num {
			final = t
		}
	}
	if settled > r.Settled {
		d.delta.Settle = append(d.delta.Settle, config.Progress{Route: r.ID, Window: settled})
	}
	// An owner that no longer counts may have lost what it reported, and the renewal that it needs completes instead.
	if last.Loan || slices.ContainsFunc(last.Owners[:], func(id config.ServerID) bool { return !last.Counts(id, d.config.Since(r, id)) }) {
		return settled
	}
	switch reached := (config.Progress{Route: r.ID, Window: last.Num}); {
	case r.AllPulled < last.Num && count(final.pulled) == len(last.Owners):
		d.delta.AllPulled = append(d.delta.AllPulled, reached)
	case r.AllPulled == last.Num && count(final.finished) == len(last.Owners):
		d.delta.Complete = append(d.delta.Complete, reached)
	}
	return settled
}
