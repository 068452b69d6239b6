package control

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/control/place"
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
func (d *draft) backups() (map[config.RouteID][]backup, error) {
	byRoute := map[config.RouteID][]backup{}
	for s := range d.config.Servers() {
		if d.health[s.ID] != place.Up {
			continue
		}
		b, hasReported := d.term.member.heartbeats.last(s)
		if !hasReported {
			return nil, errUnmeasured
		}
		for _, reported := range b.backups {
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
func (d *draft) restore(layout *place.Layout, p *place.Item, backups []backup) (names []string) {
	backups = backups[:min(len(backups), len(p.Owners))]
	isChosen := func(id config.ServerID) bool {
		return slices.ContainsFunc(backups, func(b backup) bool { return b.server == id })
	}
	for _, b := range backups {
		s := d.config.Server(b.server)
		names = append(names, s.Name)
		if p.Owners.Has(s.ID) {
			continue
		}
		slot := slices.IndexFunc(p.Owners[:], func(id config.ServerID) bool { return !isChosen(id) && d.config.Server(id).Zone == s.Zone })
		if slot < 0 {
			slot = slices.IndexFunc(p.Owners[:], func(id config.ServerID) bool { return !isChosen(id) })
		}
		layout.Assign(p, slot, s.ID)
	}
	slices.Sort(names)
	return names
}
