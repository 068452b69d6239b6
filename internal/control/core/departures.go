package core

import (
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// massOutage is the fewest servers whose loss can be a mass outage. They must also be a third of those that hold anything.
const massOutage = 3

// InMassOutage reports whether so many servers are down that a zone or the network has failed, and not their disks.
// Copying all that they hold would fill the others, and would most likely be in vain.
func InMassOutage(inUse, down int) bool { return down >= massOutage && 3*down >= inUse }

// Departures says, by server id, who is to lose its routes and slots now: those whose drain has begun, and the dead.
func (d *Draft) Departures() (drained, dead []bool) {
	drained, dead = make([]bool, len(d.Health)), make([]bool, len(d.Health))
	inUse, missing := 0, 0
	for s := range d.Config.Servers() {
		state := &d.Term.Servers[s.ID]
		drained[s.ID] = s.Leaves != 0 && s.Leaves <= d.Now
		if len(state.Routes) == 0 && !state.IsMember || drained[s.ID] {
			continue
		}
		inUse++
		if d.Health[s.ID] == place.Down && !d.Resting(s.ID) {
			missing++
			dead[s.ID] = d.Elapsed-state.DownSince >= d.Config.Settings.ReplaceAfter
		}
	}
	if InMassOutage(inUse, missing) {
		clear(dead)
	}
	return drained, dead
}

// Leaving reports whether a drain of the server has been ordered.
func (d *Draft) Leaving(id config.ServerID) bool { return d.Config.Server(id).Leaves != 0 }

// Needs reports whether a server is named by a route, or is a member of a group.
func (t *Term) Needs(id config.ServerID) bool {
	return len(t.Servers[id].Routes) > 0 || t.Config.IsMember(id)
}
