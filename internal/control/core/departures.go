package core

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// RedeployPatience is how long a server may be down before it is replaced, if a redeploy cannot go on without that.
const RedeployPatience = 30 * time.Second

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
	for _, id := range inUse {
		state := &d.Term.Servers[id]
		switch {
		case slices.Contains(waitedFor, id):
			state.inOutageAt = d.Elapsed
		case missing(id):
			since := max(state.DownSince, state.inOutageAt, d.Term.Heartbeats.overheardAt(id))
			dead[id] = d.Elapsed-since >= d.patienceWith(id)
		}
	}
	return drained, dead
}

// patienceWith returns how long a server may be down before it is replaced. Stand-ins hold no blobs, so a server that shares
// a group with it cannot be stopped until then. One that the redeploy has restarted may have died of that, and stops it.
func (d *Draft) patienceWith(id config.ServerID) time.Duration {
	patience, resting := d.Config.Settings.ReplaceAfter, d.AllResting()
	if len(resting) == 0 || !d.IsDispensable(id) {
		return patience
	}
	for g := range d.Config.Groups() {
		if g.HasMember(id) && slices.ContainsFunc(resting, g.HasMember) {
			return min(patience, RedeployPatience)
		}
	}
	return patience
}

// IsDispensable reports whether a redeploy goes on without a server: it is silent, and neither an outage nor the redeploy
// itself explains that. It goes by the draft's last call of Departures.
func (d *Draft) IsDispensable(id config.ServerID) bool {
	state := &d.Term.Servers[id]
	touched := func(t config.Turn) bool { return t.Server == id && (t.Resting() || t.Stage == config.Restarted) }
	r := cmp.Or(d.Delta.Redeploy, d.Config.Redeploy)
	return state.presence == Silent && state.inOutageAt < d.Elapsed && !slices.ContainsFunc(r.Turns, touched)
}

// Leaving reports whether a drain of the server has been ordered.
func (d *Draft) Leaving(id config.ServerID) bool { return d.Config.Server(id).Leaves != 0 }

// Needs reports whether a server is named by a route, or is a member of a group.
func (t *Term) Needs(id config.ServerID) bool {
	return len(t.Servers[id].Routes) > 0 || t.Config.IsMember(id)
}
