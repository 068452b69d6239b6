package status

import (
	"cmp"
	"slices"
	"strings"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// How many of the latest changes, and of the busiest buckets, an overview has.
const overviewChanges, overviewBuckets = 50, 5

// Overview returns all that the console shows.
func (v *View) Overview(c *config.Config) (*api.Overview, error) {
	o := &api.Overview{Status: v.Status(c), ByServer: map[string]api.Traffic{}}
	o.Boundaries = boundaries(c, config.TimeOf(o.Time))
	var all wire.Traffic
	for _, s := range o.Servers {
		if b, _ := v.Heartbeats.Last(c.Server(s.ID)); s.Health == api.Up && b.Traffic != nil {
			all.Add(b.Traffic)
			o.ByServer[s.Name] = describeTraffic(b.Traffic)
		}
	}
	changes, err := ListChanges(c, api.ChangesQuery{Last: overviewChanges})
	if err != nil {
		return nil, err
	}
	o.Traffic, o.Changes = describeTraffic(&all), *changes
	o.Busiest = v.BusiestBuckets(c)
	return o, nil
}

// BusiestBuckets returns the few whose records are asked for most, the busiest first.
func (v *View) BusiestBuckets(c *config.Config) []api.BusyBucket {
	ops := map[record.BucketID]float64{}
	health := *v.Health.Load()
	isUp := func(id config.ServerID) bool { return core.DescribeHealth(health, id) != api.Down }
	for r := range c.Routes() {
		if rate := v.Routes.OpsOf(r, isUp); rate > 0 {
			ops[r.Span.Bucket] += rate
		}
	}
	busiest := []api.BusyBucket{}
	for id, rate := range ops {
		if rate >= 1 {
			busiest = append(busiest, api.BusyBucket{ID: id, Name: c.Bucket(id).Name, Ops: rate})
		}
	}
	slices.SortFunc(busiest, func(a, b api.BusyBucket) int { return cmp.Or(cmp.Compare(b.Ops, a.Ops), cmp.Compare(a.Name, b.Name)) })
	return busiest[:min(len(busiest), overviewBuckets)]
}

func describeTraffic(t *wire.Traffic) api.Traffic {
	return api.Traffic{Rate: t.Rate(), Failed: float64(t.Failed), P50: t.Quantile(0.5), P99: t.Quantile(0.99), P999: t.Quantile(0.999)}
}

// cause is what the windows of one boundary have in common.
type cause struct {
	plan config.PlanID
	name string
}

// timeline sorts windows into boundaries.
type timeline struct {
	config *config.Config
	rows   map[cause]*api.Boundary
	drains map[config.ServerID]config.PlanID
}

// boundaries returns those of the plans that are kept, and whatever else is under way, in order of start.
func boundaries(c *config.Config, now config.Time) []api.Boundary {
	t := timeline{config: c, rows: map[cause]*api.Boundary{}, drains: map[config.ServerID]config.PlanID{}}
	for p := range c.Plans() {
		if p.Server != 0 && p.Cancelled == nil && !c.IsUndone(p) {
			t.drains[p.Server] = p.ID
		}
	}
	for r := range c.Routes() {
		t.addRoute(r, now)
	}
	for p := range c.Plans() {
		t.addPlan(p)
	}
	list := make([]api.Boundary, 0, len(t.rows))
	for _, b := range t.rows {
		list = append(list, *b)
	}
	slices.SortFunc(list, func(a, b api.Boundary) int {
		return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Plan, b.Plan), cmp.Compare(a.Cause, b.Cause))
	})
	return list
}

// addRoute counts a route once for each cause of its windows after the floor, by the last of them.
func (t *timeline) addRoute(r *config.Route, now config.Time) {
	before := r.Windows[0].Owners
	stages := map[*api.Boundary]*int{}
	count := func(w config.Window, state api.State) {
		b := t.row(t.causeOf(&w, before), w.Start)
		switch {
		case state == api.Settled:
			stages[b] = &b.Settled
		case state == api.Open:
			stages[b] = &b.Settling
		case w.Loan || w.Back || w.Owners == before:
			stages[b] = &b.Scheduled
		default:
			stages[b] = &b.Copying
		}
		before = w.Owners
	}
	for _, w := range r.Windows[1:] {
		count(w, routes.StateOf(r, w.Num, now))
	}
	for _, p := range r.Planned {
		start := max(p.Start, r.Last().Start) // a stand-in's hand-back is due from the beginning of time
		count(config.Window{Plan: p.Plan, Start: start, Owners: p.Owners, Loan: p.Loan, Back: p.Back}, api.Planned)
	}
	for b, stage := range stages {
		*stage++
		b.OnLoan += core.OneIf(stage == &b.Settled && r.Last().Loan)
	}
}

func (t *timeline) causeOf(w *config.Window, before config.Owners) cause {
	switch plan := t.config.Plan(w.Plan); {
	case plan != nil && w.Back:
		return cause{plan.ID, api.CauseHandBack}
	case plan != nil:
		return causeOfPlan(plan)
	case w.Back:
		return cause{name: api.CauseHandBack}
	case w.Periodic:
		return cause{name: api.CauseRenewal}
	case w.Owners == before:
		return cause{name: api.CauseRestart}
	}
	// What reaches a draining server after its plan was made, the controller evicts without a plan.
	for _, id := range before {
		if plan, ok := t.drains[id]; ok && !w.Owners.Has(id) {
			return cause{plan, string(config.Drain)}
		}
	}
	if w.Loan {
		return cause{name: api.CauseStandIn}
	}
	return cause{name: api.CauseReplacement}
}

func causeOfPlan(p *config.Plan) cause {
	if p.End != 0 {
		return cause{p.ID, api.CauseLoan}
	}
	return cause{p.ID, string(p.Kind)}
}

func (t *timeline) row(why cause, start config.Time) *api.Boundary {
	b := t.rows[why]
	if b == nil {
		b = &api.Boundary{Cause: why.name, Start: start.Std()}
		if why.plan != 0 {
			b.Plan = why.plan.String()
		}
		t.rows[why] = b
	} else if start < config.TimeOf(b.Start) {
		b.Start = start.Std()
	}
	return b
}

// addPlan takes those of a plan's routes that are not under way to be complete.
func (t *timeline) addPlan(p *config.Plan) {
	complete := func(b *api.Boundary, all int) {
		b.Complete = max(0, all-b.Scheduled-b.Copying-b.Settling-b.Settled)
	}
	out := t.row(causeOfPlan(p), p.Start)
	out.Bytes, out.Cancelled = p.Bytes, p.Cancelled != nil
	if i := slices.IndexFunc(t.config.Changes, func(c config.Change) bool { return c.Plan == p.ID }); i >= 0 && !strings.HasPrefix(t.config.Changes[i].Order, api.CommandCancel) {
		out.Order = t.config.Changes[i].Order
	}
	moved, back, backAt := p.Routes, 0, p.End
	switch {
	case p.Bucket != 0:
		out.Scheduled, moved = p.Splits, 0
	case p.Cancelled != nil:
		moved, back, backAt = p.Cancelled.HandedBack, p.Cancelled.HandedBack, p.Cancelled.Start
	case p.End != 0:
		back = p.Routes
	}
	complete(out, moved)
	if back > 0 {
		complete(t.row(cause{p.ID, api.CauseHandBack}, backAt), back)
	}
}
