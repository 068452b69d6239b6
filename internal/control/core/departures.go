package core

import (
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// Departures says, by server id, who is to lose its routes and slots now: those whose drain has begun, and the dead.
// A server is dead once it has been down for replace-after, with no outage to explain that, and with no other server hearing it.
func (d *Draft) Departures() (drained, dead []bool) {
	drained, dead = make([]bool, len(d.Health)), make([]bool, len(d.Health))
	var inUse []config.ServerID
	for s := range d.Config.Servers() {
		state := &d.Term.Servers[s.ID]
		drained[s.ID] = s.Leaves != 0 && s.Leaves <= d.Now
		if (len(state.Routes) > 0 || state.IsMember) && !drained[s.ID] {
			inUse = append(inUse, s.ID)
		}
	}
	missing := func(id config.ServerID) bool { return d.Health[id] == place.Down && !d.Resting(id) }
	waitedFor := Outage(d.Config, inUse, missing)
	d.Term.Heartbeats.reprieve(waitedFor)
	for _, id := range inUse {
		if missing(id) && !slices.Contains(waitedFor, id) {
			dead[id] = d.Elapsed-max(d.Term.Servers[id].DownSince, d.Term.Heartbeats.reprievedAt(id)) >= d.Config.Settings.ReplaceAfter
		}
	}
	return drained, dead
}

// reprieve starts the wait of replace-after again for these servers.
func (r *Heartbeats) reprieve(servers []config.ServerID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range servers {
		r.reprieved[id] = r.rt.Elapsed()
	}
}

func (r *Heartbeats) reprievedAt(id config.ServerID) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reprieved[id]
}

// Leaving reports whether a drain of the server has been ordered.
func (d *Draft) Leaving(id config.ServerID) bool { return d.Config.Server(id).Leaves != 0 }

// Needs reports whether a server is named by a route, or is a member of a group.
func (t *Term) Needs(id config.ServerID) bool {
	return len(t.Servers[id].Routes) > 0 || t.Config.IsMember(id)
}
