package control

import (
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// countGroups adds the groups to a status whose servers are in order of id, and marks their members as needed.
func (t *term) countGroups(s *api.Status, c *config.Config, needed []bool) {
	spaces := t.member.heartbeats.spaces(c.ServerCount())
	for i := range s.Servers {
		addDisks(&s.Servers[i])
		if spaces[i+1].full() {
			s.Servers[i].Full, s.Servers[i].CatchingUp = true, false
		}
	}
	now := config.TimeOf(s.Time)
	planned, due := futureHolders(c, endOfTime), futureHolders(c, now)
	measured := t.member.rt.Elapsed()-t.began >= measuredAfter
	alive := func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }
	writable := func(id config.ServerID) bool { return alive(id) && !s.Servers[id-1].Full }
	for _, g := range t.holdings.all(c) {
		addHoldings(s, g)
		for _, id := range g.Members() {
			needed[id] = true
		}
		whole := func(id config.ServerID) bool { return alive(id) && g.on(id).Missing == 0 }
		// A lost disk takes the measure of what it held with it, so such a group is short even if it looks empty.
		lostDisk := slices.ContainsFunc(g.Holders, g.isWiped)
		lacking := func(id config.ServerID) bool {
			leaves := c.Server(id).Leaves
			return !writable(id) || !whole(id) || g.isWiped(id) || leaves != 0 && leaves <= now || !measured && g.on(id).Group == 0
		}
		_, hasPlan := planned[g.ID]
		_, isDue := due[g.ID]
		counts := &s.Groups
		counts.Total++
		counts.Bytes += g.bytes
		counts.Open += oneIf(!g.Closed)
		counts.Writable += oneIf(!g.Closed && countFunc(g.Holders, writable) >= config.Quorum)
		counts.Incomplete += oneIf(!g.IsComplete())
		counts.Planned += oneIf(hasPlan)
		counts.Short += oneIf(lostDisk || g.bytes > 0 && g.countWhole(whole) < config.Copies)
		counts.Unreadable += oneIf(!slices.ContainsFunc(g.Members(), alive))
		counts.TwoFaults += oneIf(g.hasTwoFaults(alive))
		s.Awaited.GroupsSettled += oneIf(hasPlan && !isDue)
		s.Awaited.GroupsComplete += oneIf(hasPlan || !g.IsComplete() || slices.ContainsFunc(g.Holders, lacking))
	}
	s.Groups.NoSuccessor = int(t.noSuccessor.Load())
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func addHoldings(s *api.Status, g group) {
	for _, id := range g.Members() {
		held, r := &s.Servers[id-1].Held, g.on(id)
		held.Pieces += r.Pieces
		held.PieceBytes += r.Bytes
		if g.HasHolder(id) {
			held.Slots++
			held.Unfinished += oneIf(!g.IsComplete() && r.Finished != g.Epoch)
			held.MissingPieces += r.Missing
		}
	}
}

func describeDisks(disks []wire.DiskState) []api.Disk {
	described := make([]api.Disk, len(disks))
	for i, d := range disks {
		described[i] = api.Disk{
			Dir: d.Dir, Capacity: d.Capacity, Used: d.Used, Room: d.Room, Problem: d.Problem, Retiring: d.Retiring,
			Free: max(d.Free, d.Room), // format 2 reports only the room
			Full: d.Problem == "" && !d.Retiring && spaceOf(disks[i:i+1]).full(),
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

// addGroupsLeft adds to a plan's progress the groups that it has yet to hand over completely.
// A drain is over once its server is no member of any group, however that came about.
func (t *term) addGroupsLeft(progress *api.Progress, c *config.Config, plan *config.Plan) {
	health := *t.health.Load()
	alive := func(id config.ServerID) bool { return int(id) >= len(health) || health[id] != place.Down }
	add := func(id record.GroupID) {
		g := t.holdings.of(c.Group(id))
		progress.GroupsLeft++
		progress.BytesLeft += g.bytes
		progress.TwoFaults += oneIf(g.hasTwoFaults(alive))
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
		if g := c.Group(h.Group); isPlanned(c, plan, h) || slices.ContainsFunc(g.Former, h.From.Has) {
			add(g.ID)
		}
	}
}

// isPlanned reports whether a plan has yet to begin a group's handover.
func isPlanned(c *config.Config, plan *config.Plan, h config.GroupHandover) bool {
	holders := config.Owners(c.Group(h.Group).Holders)
	return plan.GroupsPending && afterHandover(holders, h) != holders
}
