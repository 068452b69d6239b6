package routes

import (
	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// PageSize is about how many routes one answer holds.
const PageSize = 2000

// List returns a page of routes, with their windows.
func List(c *config.Config, now config.Time, query api.RoutesQuery) (*api.RoutesPage, error) {
	page := &api.RoutesPage{}
	var routes []*config.Route
	if query.Bucket != "" {
		var err error
		if routes, err = routesNamed(c, query.Bucket); err != nil {
			return nil, err
		}
	} else {
		for b := range c.BucketsFrom(query.From) {
			if len(routes) >= PageSize {
				page.Next = b.Name
				break
			}
			routes = append(routes, OfBucket(c, b)...)
		}
	}
	for _, r := range routes {
		page.Routes = append(page.Routes, api.Route{
			ID: r.ID, Bucket: c.Bucket(r.Span.Bucket).Name, BucketID: r.Span.Bucket, From: r.Span.From, To: r.Span.To,
			Windows: listWindows(c, r, now),
		})
	}
	return page, nil
}

// listWindows returns the fixed windows, the planned ones and the next periodic renewal, in order.
func listWindows(c *config.Config, r *config.Route, now config.Time) (windows []api.Window) {
	latest := r.Windows[0].Start
	add := func(start config.Time, owners config.Owners, w api.Window) {
		latest = max(latest, start)
		w.Number, w.Start, w.End = r.Floor()+record.WindowNum(len(windows)), latest.Std(), renewalDue(c, latest).Std()
		for _, id := range owners {
			w.Owners = append(w.Owners, c.Server(id).Name)
		}
		if len(windows) > 0 {
			windows[len(windows)-1].End = w.Start
		}
		windows = append(windows, w)
	}
	renewalStart := func() config.Time { return max(renewalDue(c, latest), now+config.Time(renewalGap)) }
	renewal := api.Window{State: api.Planned, Renewal: true}

	for _, w := range r.Windows {
		add(w.Start, w.Owners, api.Window{State: StateOf(r, w.Num, now), Renewal: w.Periodic, Loan: w.Loan, Closed: w.Closed})
	}
	start := renewalStart()
	renewsFirst := !r.Last().Loan && !planIsNear(c, r, start)
	if !renewsFirst && len(r.Planned) > 0 {
		start = max(floorExpiry(c, r), now+config.Time(renewalGap))
		renewsFirst = start+config.Time(core.FixAhead) < r.Planned[0].Start
	}
	if renewsFirst {
		add(start, r.Last().Owners, renewal)
	}
	for _, p := range r.Planned {
		w := api.Window{State: api.Planned, Loan: p.Loan}
		if c.Plan(p.Plan) != nil {
			w.Plan = p.Plan.String()
		}
		add(p.Start, p.Owners, w)
	}
	if !renewsFirst {
		add(renewalStart(), core.OwnersAt(r, core.EndOfTime), renewal)
	}
	return windows
}

// StateOf returns the state of a fixed window. One that a later window has overtaken counts as settled.
func StateOf(r *config.Route, n record.WindowNum, now config.Time) api.State {
	switch {
	case n == r.Floor():
		return api.Complete
	case n <= r.Settled:
		return api.Settled
	case n <= r.Current(now, 0).Num:
		return api.Open
	}
	return api.Fixed
}
