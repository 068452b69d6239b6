package redeploy

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// startOfTime is a start that has passed, however far the clocks are put back.
const startOfTime config.Time = 1

// chooseBatch picks waiting servers of which no two share a route, which every group can spare, and which leave every route a borrower.
// A server is passed over while a route whose bytes it may hold is on loan: that route has no two other holders to spare.
// Nor has one with an owner that is down, whose replacement a loan would hold up.
func (r *rollout) chooseBatch(size int) (batch []config.ServerID) {
	size = min(cmp.Or(size, max(1, len(r.Turns)/batchShare)), r.serversUp()-len(config.Owners{}))
	if size < 1 {
		r.waitFor("a fourth server to be up, so that it can borrow")
		return nil
	}
	r.waitFor("loans to be handed back")
	if r.Term.Pending[config.RedeployPlan] > 0 {
		return nil // they are about to be, and until then would leave few servers to choose from
	}
	busy := map[config.ServerID]bool{}
	for route := range r.Config.Routes() {
		consulted := config.OwnersOf(route.Consulted(route.Last().Num))
		down := slices.IndexFunc(consulted, r.isDown)
		if down >= 0 {
			r.waitFor("the routes of %s, which is down, to be replaced", r.Config.Server(consulted[down]).Name)
		}
		if route.Last().Loan || down >= 0 {
			for _, id := range config.OwnersOf(route.Windows) {
				busy[id] = true
			}
		}
	}
	for _, id := range r.readyFirst() {
		if busy[id] || r.isDown(id) || len(batch) == size {
			continue
		}
		// Nothing repairs bytes in format 1, and a file may be on only two of its old holders.
		holdsOld := func(id config.ServerID) bool { return r.Config.Server(id).HoldsOld }
		if holdsOld(id) && slices.ContainsFunc(batch, holdsOld) {
			continue
		}
		batch = append(batch, id)
		for g := range r.Config.Groups() {
			if g.HasMember(id) {
				for _, peer := range g.Members() {
					busy[peer] = busy[peer] || !g.CanSpare(append(slices.Clip(batch), peer), g.SlotsHeld)
				}
			}
		}
		for route := range r.Term.Servers[id].Routes {
			for _, peer := range r.Config.Route(route).Last().Owners {
				busy[peer] = true
			}
		}
	}
	return batch
}

// readyFirst returns the waiting servers, and those last that a move or repair of a group would hold up.
func (r *rollout) readyFirst() []config.ServerID {
	heldUp := map[config.ServerID]bool{}
	for _, g := range r.groups.All() {
		if len(g.Former)+len(g.Past)+len(g.Wiped) > 0 || slices.ContainsFunc(g.Holders, r.isDown) {
			for _, id := range g.Members() {
				heldUp[id] = heldUp[id] || len(r.lacking(g, []config.ServerID{id})) > 0
			}
		}
	}
	waiting := r.at(config.Waiting)
	slices.SortStableFunc(waiting, func(a, b config.ServerID) int { return cmp.Compare(core.OneIf(heldUp[a]), core.OneIf(heldUp[b])) })
	return waiting
}

// prepare lends out whatever the batch still owns, and clears it to stop once every route can do without it:
// no request consults it, all three owners serve, and two of them have proven that they hold every record and blob.
func (r *rollout) prepare(batch []config.ServerID, proofs []config.Progress) {
	proven := make(map[config.RouteID]record.WindowNum, len(proofs))
	for _, p := range proofs {
		proven[p.Route] = p.Window
	}
	groupsCanSpare := r.groupsCanSpare(batch)
	if len(r.at(config.Lent)) == 0 {
		return
	}
	var owned []*config.Route
	var unpulled []config.ServerID
	consulted := 0
	for route := range r.Config.Routes() {
		leaving := among(batch, route.Windows)
		switch {
		case len(leaving) == 0:
		case len(among(batch, route.Windows[len(route.Windows)-1:])) > 0:
			owned = append(owned, route)
		case len(among(batch, route.Consulted(route.Last().Num))) > 0:
			consulted++
		case !r.stillProves(route, proven[route.ID], batch):
			r.ask(route, leaving)
		case len(unpulled) == 0:
			unpulled = r.routes.Unpulled(route)
		}
	}
	switch {
	case len(owned) > 0:
		r.waitFor("the routes of %s to be lent out", r.names(batch))
		r.lendAll(owned, batch)
	case consulted > 0:
		r.waitFor("requests to stop consulting %s (routes left: %d)", r.names(batch), consulted)
	case len(r.state.Unproven) > 0:
		r.waitFor("two other servers to hold all that %s has (routes left: %d, such as bucket %q)", r.names(batch),
			len(r.state.Unproven), r.Config.Bucket(r.Config.Route(r.state.Unproven[0].Under.Route).Span.Bucket).Name)
	case len(unpulled) > 0:
		r.waitFor("%s to catch up after restarting", r.names(unpulled))
	case groupsCanSpare:
		r.set(batch, config.Stopping)
	}
}

// among returns those of the servers that own any of the windows.
func among(servers []config.ServerID, windows []config.Window) (owners []config.ServerID) {
	for _, id := range servers {
		if slices.ContainsFunc(windows, func(w config.Window) bool { return w.Owners.Has(id) }) {
			owners = append(owners, id)
		}
	}
	return owners
}

// stillProves reports whether a proof about window n holds: its owners keep what they had until a restart or a floor
// rise, and nothing has since been written to the batch.
func (r *rollout) stillProves(route *config.Route, n record.WindowNum, batch []config.ServerID) bool {
	w := route.Window(n)
	return w != nil && n <= route.Settled && len(among(batch, route.Windows[n-route.Floor():])) == 0 &&
		!slices.ContainsFunc(w.Owners[:], func(id config.ServerID) bool { return r.Health[id] != place.Up || routes.BootedSince(r.Config, id, w) })
}

func (r *rollout) ask(route *config.Route, leaving []config.ServerID) {
	w := route.Window(route.Settled)
	r.state.Unproven = append(r.state.Unproven, api.Obligation{Under: wire.NewUnder(route, w), Owners: w.Owners, Leaving: leaving})
	if r.state.Addresses == nil {
		r.state.Addresses = map[config.ServerID]string{}
	}
	for _, id := range slices.Concat(w.Owners[:], leaving) {
		r.state.Addresses[id] = r.Config.Server(id).Address
	}
}

// isLent also counts a redeploy's loan that has lasted so long that it was renewed.
func isLent(route *config.Route) bool {
	return route.Last().Loan || slices.ContainsFunc(route.Planned, func(p config.Planned) bool { return p.Plan == config.RedeployPlan })
}

func (r *rollout) lendAll(owned []*config.Route, batch []config.ServerID) {
	// A route can lend one owner at a time. A batch that has come to need more makes way for one that is chosen afresh.
	if slices.ContainsFunc(owned, isLent) {
		r.set(batch, config.Waiting)
		return
	}
	for _, route := range owned {
		if last := route.Last(); !last.Closed && last.Num-route.Settled < routes.MaxUnsettled-1 {
			r.lend(route, among(batch, []config.Window{*last})[0])
		}
	}
}

// lend fixes a loan and opens it at once. It needs no pre-copy, since the two owners that stay can settle it.
//
// The hand-back goes before the route's other plans, and is due by any clock. So other orders see the owners that the route
// will really have, and their windows wait behind it, where the hand-back cannot undo them.
func (r *rollout) lend(route *config.Route, lender config.ServerID) {
	last, p := route.Last(), r.routes.Placement()
	owners := p.ForMove(last.Owners, 1, lender, 0, place.Need{})
	if slices.ContainsFunc(owners[:], func(id config.ServerID) bool { return !last.Owners.Has(id) && p.Health[id] != place.Up }) {
		return // nobody can borrow it yet
	}
	if id := p.Room.Lacking(last.Owners, owners, place.Need{}); id != 0 {
		r.waitFor("a server with free space to borrow the routes of %s (the disk of %s is full)",
			r.Config.Server(lender).Name, r.Config.Server(id).Name)
		return
	}
	back := config.Planned{Plan: config.RedeployPlan, Start: startOfTime, Owners: last.Owners, Back: true}
	r.Delta.Fix = append(r.Delta.Fix, config.Fix{Route: route.ID, Start: r.Now, Owners: owners, Loan: true})
	r.Delta.Plan = append(r.Delta.Plan, config.Planning{Route: route.ID, Planned: back})
	r.routes.Open(route, last.Num+1)
	r.Claimed[route.ID] = struct{}{}
}

// handedBack reports whether every hand-back has been fixed and has settled, and every owner serves again.
func (r *rollout) handedBack() bool {
	r.waitFor("the last loans to be handed back")
	for route := range r.Config.Routes() {
		last := route.Last()
		if !last.Loan && route.Settled < last.Num && (last.Back || route.Window(route.Settled).Loan) {
			return false
		}
		if unpulled := r.routes.Unpulled(route); len(unpulled) > 0 {
			r.waitFor("%s to catch up after restarting", r.names(unpulled))
			return false
		}
	}
	return r.Term.Pending[config.RedeployPlan] == 0
}
