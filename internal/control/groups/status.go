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
func (t *Tracker) CountGroups(s *api.Status, c *config.Config, needed []bool, crowding core.Crowding) {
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
	level := func(id config.ServerID) bool { return alive(id) && !s.Servers[id-1].Lagging }
	groups := t.holdings.all(c)
	s.Storage = t.describeStorage(c, groups, alive, level)
	for _, g := range groups {
		addHoldings(s, g)
		for _, id := range g.Members() {
			needed[id] = true
		}
		// A lost disk takes the measure of what it held with it, so such a group is short even if it looks empty.
		lostDisk := slices.ContainsFunc(g.Holders, g.isWiped)
		lacking := func(id config.ServerID) bool {
			leaves := c.Server(id).Leaves
			return !writable(id) || !level(id) || g.On(id).Missing > 0 || g.isWiped(id) || leaves != 0 && leaves <= now || !measured && g.On(id).Group == 0
		}
		hasPlan, isDue := planned.changes(g.Group), due.changes(g.Group)
		counts := &s.Groups
		counts.Total++
		counts.Bytes += g.fileBytes()
		counts.Open += core.OneIf(!g.Closed)
		counts.Writable += core.OneIf(!g.Closed && core.CountFunc(g.Holders[:config.Copies], writable) >= config.Quorum)
		counts.Incomplete += core.OneIf(!g.IsComplete())
		counts.Planned += core.OneIf(hasPlan)
		counts.Short += core.OneIf(lostDisk || g.isShort(level, t.term.Rt.Elapsed()))
		counts.Unreadable += core.OneIf(g.isUnreadable(alive))
		counts.TwoFaults += core.OneIf(g.hasTooManyFaults(alive))
		counts.Crowded += core.OneIf(crowding.All.Crowd(g.CopyHolders()))
		unmended := crowding.Alive.Crowd(g.CopyHolders())
		s.Awaited.GroupsSettled += core.OneIf(hasPlan && !isDue)
		s.Awaited.GroupsComplete += core.OneIf(hasPlan || unmended || !g.IsComplete() || slices.ContainsFunc(g.Holders, lacking))
	}
	s.Awaited.GroupsComplete = max(s.Awaited.GroupsComplete, core.OneIf(t.unsettled.Load()))
	s.Groups.NoSuccessor = int(t.noSuccessor.Load())
}

func addHoldings(s *api.Status, g Group) {
	for _, id := range g.Members() {
		held, r := &s.Servers[id-1].Held, g.On(id)
		held.Pieces += r.Pieces
		held.PieceBytes += r.Bytes
		if g.HasHolder(id) {
			held.Slots += g.SlotsOf(id).Count()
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
			Free: d.Free,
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
	counted := groupSet{}
	add := func(id record.GroupID, row int) {
		g := t.holdings.of(c.Group(id))
		progress.BytesLeft += g.rowBytes(row)
		if _, again := counted[id]; !again {
			counted[id] = struct{}{}
			progress.GroupsLeft++
			progress.TwoFaults += core.OneIf(g.hasTooManyFaults(alive))
		}
	}
	if plan.Server != 0 {
		for g := range c.Groups() {
			for row := range g.Code.Rows() {
				if g.SlotsHeld(plan.Server)>>(row*config.Copies)&config.CopySlots != 0 {
					add(g.ID, row)
				}
			}
		}
		progress.NoSuccessor = min(progress.GroupsLeft, int(t.noSuccessor.Load()))
		return
	}
	for _, h := range plan.Groups {
		if g := c.Group(h.Group); IsPlanned(c, plan, h) || IsHandingOver(g, h) {
			add(g.ID, h.Row)
		}
	}
}

// IsHandingOver reports whether a server that a handover takes a slot from must still keep that slot's pieces.
func IsHandingOver(g *config.Group, h config.GroupHandover) bool {
	if h.EndsAt != 0 && g.Complete >= h.EndsAt {
		return false
	}
	return slices.ContainsFunc(h.From[:], func(id config.ServerID) bool { return g.SlotsHeld(id) != g.SlotsOf(id) })
}

// IsPlanned reports whether a plan has yet to begin a group's handover.
func IsPlanned(c *config.Config, plan *config.Plan, h config.GroupHandover) bool {
	holders := c.Group(h.Group).Row(h.Row)
	return plan.GroupsPending && afterHandover(holders, h) != holders
}
