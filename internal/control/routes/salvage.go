package routes

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// backup is what a server with a rolled-back disk still has of a route (rule D4).
type backup struct {
	server config.ServerID
	wire.Backup
}

// backups returns those of the servers that are up, by route, with the newest first.
// It waits for a server that has booted and has yet to report, whose backups the salvage would otherwise leave to be dropped.
func (d *Draft) backups() (map[config.RouteID][]backup, error) {
	byRoute := map[config.RouteID][]backup{}
	for s := range d.Config.Servers() {
		if d.Health[s.ID] != place.Up {
			continue
		}
		b, hasReported := d.Term.Heartbeats.Last(s)
		if !hasReported {
			return nil, core.ErrUnmeasured
		}
		for _, reported := range b.Backups {
			byRoute[reported.Route] = append(byRoute[reported.Route], backup{s.ID, reported})
		}
	}
	for _, all := range byRoute {
		slices.SortStableFunc(all, func(a, b backup) int {
			return cmp.Or(cmp.Compare(b.Finished, a.Finished), cmp.Compare(b.Files, a.Files))
		})
	}
	return byRoute, nil
}

// restore gives a route that has no survivor to the servers with its newest backups, and returns their names.
// They need not be its owners: it may have moved since the backups were made.
func (d *Draft) restore(layout *place.Layout, p *place.Item, backups []backup) (names []string) {
	backups = backups[:min(len(backups), len(p.Owners))]
	isChosen := func(id config.ServerID) bool {
		return slices.ContainsFunc(backups, func(b backup) bool { return b.server == id })
	}
	for _, b := range backups {
		s := d.Config.Server(b.server)
		names = append(names, s.Name)
		if p.Owners.Has(s.ID) {
			continue
		}
		slot := slices.IndexFunc(p.Owners[:], func(id config.ServerID) bool { return !isChosen(id) && d.Config.Server(id).ZoneKey() == s.ZoneKey() })
		if slot < 0 {
			slot = slices.IndexFunc(p.Owners[:], func(id config.ServerID) bool { return !isChosen(id) })
		}
		layout.Assign(p, slot, s.ID)
	}
	slices.Sort(names)
	return names
}

// writeOff adds the windows that can never have a quorum, and describes the worst of them. It goes back to the last
// window that all three owners pulled, because the survivor of a later one may not have the older records.
func (d *Draft) writeOff(r *config.Route, kept func(config.ServerID) bool, delta *config.Delta) api.LostRoute {
	lost := api.LostRoute{Bucket: d.Config.Bucket(r.Span.Bucket).Name, From: r.Span.From, To: r.Span.To, Bytes: int64(d.tracker.loads.of(r).Bytes)}
	for n := r.AllPulled; n <= r.Last().Num; n++ {
		w := r.Window(n)
		voters := votersOf(d.Config, w.Owners[:], kept)
		if w.Votes(voters) >= w.Quorum() {
			continue
		}
		delta.WriteOff = append(delta.WriteOff, config.WriteOff{Route: r.ID, Window: n})
		switch i := slices.IndexFunc(voters, func(v config.Voter) bool { return w.Counts(v.Server, v.Since) }); {
		case lost.Since.IsZero():
			lost.Since = w.Start.Std()
			if i >= 0 {
				lost.Survivor = d.Config.Server(voters[i].Server).Name
			}
		case i < 0:
			lost.Survivor = ""
		}
		lost.Everything = lost.Everything || n == r.AllPulled && w.Votes(voters) == 0
	}
	return lost
}

// PlanSalvage describes the routes that have no quorum without the servers that are given up, and finds them new owners.
// The draft changes only if carryOut is called.
func (d *Draft) PlanSalvage(givenUp []config.ServerID) (routes []api.LostRoute, carryOut func(), err error) {
	kept := func(id config.ServerID) bool { return !slices.Contains(givenUp, id) }
	routes = []api.LostRoute{}
	var delta config.Delta
	var items []*place.Item
	backups, err := d.backups()
	if err != nil {
		return nil, nil, err
	}
	layout := d.routeLayout()
	for r := range d.Config.Routes() {
		if serves(d.Config, r, kept) {
			continue
		}
		lost := d.writeOff(r, kept, &delta)
		p := d.routeItem(r, 0)
		p.Owners = r.Last().Owners
		if lost.Everything {
			lost.RestoredFrom = d.restore(layout, p, backups[r.ID])
		}
		for slot, id := range p.Owners {
			if d.Health[id] == place.Down && (!kept(id) || d.Leaving(id)) {
				to := layout.Emptiest(p, slot)
				if to == 0 {
					return nil, nil, fmt.Errorf("too few servers are up for bucket %q: add some, or start the lost ones with empty disks and name none", lost.Bucket)
				}
				layout.Assign(p, slot, to)
			}
		}
		items, routes = append(items, p), append(routes, lost)
	}
	return routes, func() {
		d.Delta.WriteOff = delta.WriteOff
		for _, p := range items {
			r := p.Route
			d.Claimed[r.ID] = struct{}{}
			d.unplan(r, r.Planned)
			d.Delta.Fix = append(d.Delta.Fix, config.Fix{Route: r.ID, Start: d.Now, Owners: p.Owners})
			d.Open(r, r.Last().Num+1)
		}
	}, nil
}

// LeftBySalvage returns the routes that refuse requests, and that giving up on the servers would not free.
func (d *Draft) LeftBySalvage(givenUp []config.ServerID) (left api.Stopped) {
	kept := func(id config.ServerID) bool { return !slices.Contains(givenUp, id) }
	for r := range d.Config.Routes() {
		// Disks in doubt need the word of no server that is given up.
		freed := serves(d.Config, r, d.notDown) && canServe(d.Config, r, func(id config.ServerID) bool { return d.notDown(id) || !kept(id) })
		if !serves(d.Config, r, kept) {
			answers := func(id config.ServerID) bool { return d.notDown(id) && kept(id) }
			if down := awaitedBySalvage(d.Config, r, answers, func(id config.ServerID) bool { return d.notDown(id) || !kept(id) }); len(down) > 0 {
				left.ForSalvage.Add(down, nil)
			}
		} else if !freed {
			CountStopped(&left, d.Config, r, d.notDown)
		}
	}
	return left
}

// awaitedBySalvage names the owners that a route would still wait for once it is salvaged, but for those that are excused.
// Like writeOff it goes back to the last window that all three pulled, where it may find a server that has a stand-in.
func awaitedBySalvage(c *config.Config, r *config.Route, answers, excused func(config.ServerID) bool) (names []string) {
	for n := r.AllPulled; n <= r.Last().Num; n++ {
		w := r.Window(n)
		if w.Votes(votersOf(c, w.Owners[:], answers)) >= w.Quorum() {
			continue
		}
		for _, id := range w.Owners {
			if name := c.Server(id).Name; !excused(id) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}
