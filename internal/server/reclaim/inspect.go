package reclaim

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// query is one note's part in an inspection.
type query struct {
	note  *record.Note
	route *config.Route
	// windows are those whose owners are asked. The query runs under the last.
	windows []config.Window
	answers []answer
}

// openQuery returns a query under the window that is open now (rule 2).
func (r *Reclaimer) openQuery(n *record.Note, route *config.Route) *query {
	open := route.Current(r.Peers.Now(), 0)
	return &query{note: n, route: route, windows: route.Consulted(open.Num)}
}

// sweepQuery returns a query under the route's floor, or nil if it is too early for the sweep to test the note's blobs.
func (r *Reclaimer) sweepQuery(n *record.Note, route *config.Route) *query {
	if route == nil {
		return nil
	}
	floor, now := &route.Windows[0], r.Peers.Now()
	// The owners would refuse in the second case, so that only saves messages.
	if !sweepable(floor, n.Blobs) || route.Current(now, 0) != floor {
		return nil
	}
	return &query{note: n, route: route, windows: route.Windows[:1]}
}

// inspection is what one server is asked.
type inspection struct {
	wire.Inspect
	queries []*query               // one for each question
	places  map[config.RouteID]int // in Routes
}

func (in *inspection) add(cfg *config.Config, q *query) {
	place, ok := in.places[q.route.ID]
	if !ok {
		under := wire.NewUnder(q.route, &q.windows[len(q.windows)-1])
		if in.Sweep {
			under.Config = cfg.Version // the owner needs the floor, and not only its window
		}
		place = len(in.Routes)
		in.places[q.route.ID], in.Routes = place, append(in.Routes, under)
	}
	if in.Routes[place].Window != q.windows[len(q.windows)-1].Num {
		return // the next window has opened since the route's first query was made
	}
	n := q.note
	in.Questions = append(in.Questions, wire.Question{Route: place, Key: n.Key, Blobs: n.Blobs, Whole: n.State == record.Displaced})
	in.queries = append(in.queries, q)
}

// inspect fills in the answers to queries that were made from one config, with one message to each owner.
func (r *Reclaimer) inspect(cfg *config.Config, queries []*query, sweep bool) {
	asked, requests := map[config.ServerID]*inspection{}, map[config.ServerID]wire.Request{}
	for _, q := range queries {
		for _, id := range config.OwnersOf(q.windows) {
			if asked[id] == nil {
				asked[id] = &inspection{Inspect: wire.Inspect{Sweep: sweep}, places: map[config.RouteID]int{}}
				requests[id] = wire.Request{Inspect: &asked[id].Inspect}
			}
			asked[id].add(cfg, q)
		}
	}
	replies := r.calls.gather(requests)
	for _, id := range inOrder(replies) {
		in, reply := asked[id], replies[id].Inspect
		if reply == nil || len(reply.Routes) != len(in.Routes) || len(reply.Findings) != len(in.Questions) {
			continue
		}
		for i, q := range in.queries {
			if route := reply.Routes[in.Questions[i].Route]; route.Status == wire.OK {
				q.answers = append(q.answers, answer{config.Voter{Server: id, Since: route.Since}, reply.Findings[i], route.KnowsHolds})
			}
		}
	}
}
