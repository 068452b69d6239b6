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

// chooseBatch picks waiting servers of which no two share a route, which every group can spare, and which leave every route a borrower.
// A server is passed over while a route whose bytes it may hold is on an operator's loan: that route has no two other
// holders to spare. Nor has one whose requests still consult a server that is down.
func (r *rollout) chooseBatch(size int) (batch []config.ServerID) {
	size = min(cmp.Or(size, max(1, len(r.Turns)/batchShare)), r.serversUp()-len(config.Owners{}))
	if size < 1 {
		r.waitFor("a fourth server to be up, so that it can borrow")
		return nil
	}
	r.waitFor("loans to be handed back")
	if r.awaitsHandBack() {
		return nil // they are about to be, and until then would leave few servers to choose from
	}
	busy := map[config.ServerID]bool{}
	for route := range r.Config.Routes() {
		consulted := config.OwnersOf(route.Consulted(route.Last().Num))
		down := slices.IndexFunc(consulted, r.isDown)
		if down >= 0 {
			r.waitFor("the routes of %s, which is down, to be lent out or replaced", r.Config.Server(consulted[down]).Name)
		}
		if route.HandBack().Loan || down >= 0 {
			for _, id := range config.OwnersOf(route.Windows) {
				busy[id] = true
			}
		}
	}
	// A server that has only just gone down may be rebooting. To lend out its fellows would copy their common routes in vain.
	for g := range r.Config.Groups() {
		if i := slices.IndexFunc(g.Holders, r.mayBeBackSoon); i >= 0 {
			r.waitForDown(g.Holders[i : i+1])
			for _, id := range g.Members() {
				busy[id] = true
			}
		}
	}
	for _, id := range r.readyFirst() {
		if busy[id] || r.isDown(id) || len(batch) == size || r.keepsLastCopies(id) {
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

func (r *rollout) mayBeBackSoon(id config.ServerID) bool {
	patience := min(core.RedeployPatience, r.Config.Settings.ReplaceAfter)
	return r.IsDispensable(id) && r.Elapsed-r.Term.Servers[id].DownSince < patience
}

// readyFirst returns the waiting servers. Last come those that a move or repair of a group would hold up, and before them
// those that share a group with a holder that is down: nobody can finish the epoch that excuses them until it is replaced.
func (r *rollout) readyFirst() []config.ServerID {
	heldUp := map[config.ServerID]int{}
	for _, g := range r.groups.All() {
		if down := slices.ContainsFunc(g.Holders, r.isDown); down || len(g.Former)+len(g.Past)+len(g.Wiped) > 0 {
			for _, id := range g.Members() {
				lacking := len(r.lacking(g, []config.ServerID{id})) > 0
				heldUp[id] = max(heldUp[id], core.OneIf(down), 2*core.OneIf(lacking))
			}
		}
	}
	waiting := r.at(config.Waiting)
	slices.SortStableFunc(waiting, func(a, b config.ServerID) int { return cmp.Compare(heldUp[a], heldUp[b]) })
	return waiting
}

// prepare clears the batch, whose routes are lent out because it is resting, to stop once every route can do without it:
// no request consults it, all three owners serve, and two of them have proven that they hold every record and blob.
func (r *rollout) prepare(batch []config.ServerID, proofs []config.Progress) {
	if slices.ContainsFunc(batch, r.keepsLastCopies) {
		r.set(batch, config.Waiting) // others may go first
		return
	}
	proven := make(map[config.RouteID]record.WindowNum, len(proofs))
	for _, p := range proofs {
		proven[p.Route] = p.Window
	}
	groupsCanSpare := r.groupsCanSpare(batch)
	if len(r.at(config.Lent)) < len(batch) {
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
		r.awaitStandIns(owned, batch)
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

// awaitStandIns says why the batch still owns some routes.
func (r *rollout) awaitStandIns(owned []*config.Route, batch []config.ServerID) {
	r.waitFor("the routes of %s to be lent out", r.names(batch))
	// Two stand-ins would both copy the route. A batch that has come to need that makes way for one that is chosen afresh.
	if slices.ContainsFunc(owned, func(route *config.Route) bool {
		back := route.HandBack()
		return back.Loan || core.CountFunc(batch, back.Owners.Has) > 1
	}) {
		r.set(batch, config.Waiting)
		return
	}
	if r.routes.CanLend(owned[0]) {
		return
	}
	var full []config.ServerID
	for id, disk := range r.Term.Heartbeats.Disks(r.Config.ServerCount()) {
		if disk.Full() {
			full = append(full, config.ServerID(id))
		}
	}
	if len(full) > 0 {
		r.waitFor("a server with free space to borrow the routes of %s (the disk of %s is full)", r.names(batch), r.names(full[:1]))
	} else {
		r.waitFor("a server with free space to borrow the routes of %s", r.names(batch))
	}
}

// awaitsHandBack reports whether a server that is not down has yet to get routes back from stand-ins.
func (r *rollout) awaitsHandBack() bool {
	for s := range r.Config.Servers() {
		if r.Term.Servers[s.ID].Lent > 0 && !r.isDown(s.ID) {
			return true
		}
	}
	return false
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
	return !r.awaitsHandBack()
}
