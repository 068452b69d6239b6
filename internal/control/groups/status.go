package groups

import (
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// CountGroups adds the groups to a status whose servers are in order of id, and marks their members as needed.
func (t *Tracker) CountGroups(s *api.Status, c *config.Config, needed []bool) {
	spaces := t.term.Heartbeats.Spaces(c.ServerCount())
	for i := range s.Servers {
		addDisks(&s.Servers[i])
		if spaces[i+1].Full() {
			s.Servers[i].Full, s.Servers[i].CatchingUp = true, false
		}
	}
	now := config.TimeOf(s.Time)
	planned, due := futureHolders(c, core.EndOfTime), futureHolders(c, now)
	measured := t.term.Measured()
	alive := func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }
	writable := func(id config.ServerID) bool { return alive(id) && !s.Servers[id-1].Full }
	for _, g := range t.holdings.all(c) {
		addHoldings(s, g)
		for _, id := range g.Members() {
			needed[id] = true
		}
		whole := func(id config.ServerID) bool { return alive(id) && g.On(id).Missing == 0 }
		// A lost disk takes the measure of what it held with it, so such a group is short even if it looks empty.
		lostDisk := slices.ContainsFunc(g.Holders, g.isWiped)
		lacking := func(id config.ServerID) bool {
			leaves := c.Server(id).Leaves
			return !writable(id) || !whole(id) || g.isWiped(id) || leaves != 0 && leaves <= now || !measured && g.On(id).Group == 0
		}
		_, hasPlan := planned[g.ID]
		_, isDue := due[g.ID]
		counts := &s.Groups
		counts.Total++
		counts.Bytes += g.Bytes
		counts.Open += core.OneIf(!g.Closed)
		counts.Writable += core.OneIf(!g.Closed && core.CountFunc(g.Holders, writable) >= config.Quorum)
		counts.Incomplete += core.OneIf(!g.IsComplete())
		counts.Planned += core.OneIf(hasPlan)
		counts.Short += core.OneIf(lostDisk || g.Bytes > 0 && g.countWhole(whole) < config.Copies)
		counts.Unreadable += core.OneIf(!slices.ContainsFunc(g.Members(), alive))
		counts.TwoFaults += core.OneIf(g.hasTwoFaults(alive))
		s.Awaited.GroupsSettled += core.OneIf(hasPlan && !isDue)
		s.Awaited.GroupsComplete += core.OneIf(hasPlan || !g.IsComplete() || slices.ContainsFunc(g.Holders, lacking))
	}
	s.Groups.NoSuccessor = int(t.noSuccessor.Load())
}

func addHoldings(s *api.Status, g Group) {
	for _, id := range g.Members() {
		held, r := &s.Servers[id-1].Held, g.On(id)
		held.Pieces += r.Pieces
		held.PieceBytes += r.Bytes
		if g.HasHolder(id) {
			held.Slots++
			held.Unfinished += core.OneIf(!g.IsComplete() && r.Finished != g.Epoch)
			held.MissingPieces += r.Missing
		}
	}
}

// DescribeDisks returns a server's disks as operators see them.
func DescribeDisks(disks []wire.DiskState) []api.Disk {
	described := make([]api.Disk, len(disks))
	for i, d := range disks {
		described[i] = api.Disk{
			Dir: d.Dir, Capacity: d.Capacity, Used: d.Used, Room: d.Room, Problem: d.Problem, Retiring: d.Retiring,
			Free: max(d.Free, d.Room), // format 2 reports only the room
			Full: d.Problem == "" && !d.Retiring && core.SpaceOf(disks[i:i+1]).Full(),
		}
	}
	return described
}

// addDisks turns the figures of a server's records into those of the whole server.
// The records share the first disk with pieces, so its free space is not counted twice.
func addDisks(s *api.Server) {
	var free, room int64
	for _, d := range s.Disks {
		if d.Problem == "" {
			s.Used, free, room = s.Used+d.Used, free+d.Free, room+d.Room
		}
	}
	s.Free, s.Room = max(s.Free, free), max(s.Room, room)
}

// AddGroupsLeft adds to a plan's progress the groups that it has yet to hand over completely.
// A drain is over once its server is no member of any group, however that came about.
func (t *Tracker) AddGroupsLeft(progress *api.Progress, c *config.Config, plan *config.Plan) {
	health := *t.term.Health.Load()
	alive := func(id config.ServerID) bool { return int(id) >= len(health) || health[id] != place.Down }
	add := func(id record.GroupID) {
		g := t.holdings.of(c.Group(id))
		progress.GroupsLeft++
		progress.BytesLeft += g.Bytes
		progress.TwoFaults += core.OneIf(g.hasTwoFaults(alive))
	}
	if plan.Server != 0 {
		for g := range c.Groups() {
			if g.HasMember(plan.Server) {
				add(g.ID)
			}
		}
		progress.NoSuccessor = min(progress.GroupsLeft, int(t.noSuccessor.Load()))
		return
	}
	for _, h := range plan.Groups {
		if g := c.Group(h.Group); IsPlanned(c, plan, h) || slices.ContainsFunc(g.Former, h.From.Has) {
			add(g.ID)
		}
	}
}

// IsPlanned reports whether a plan has yet to begin a group's handover.
func IsPlanned(c *config.Config, plan *config.Plan, h config.GroupHandover) bool {
	holders := config.Owners(c.Group(h.Group).Holders)
	return plan.GroupsPending && afterHandover(holders, h) != holders
}
