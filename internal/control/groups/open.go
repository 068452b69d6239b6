package groups

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

const (
	// SlotsPerServer sets the size of a group: it is closed once a slot takes 1/SlotsPerServer of a holder's space.
	SlotsPerServer = 64
	// ReopenBelow is the share of that limit under which it is opened again, rather than a new group made.
	// Deletes thin all groups out alike, so a low share would leave many closed groups with room that nobody uses.
	ReopenBelow = 0.875
	// A server has enough groups once they could take this many times its space. So their number is bounded, whatever happens.
	enoughGroups = 1.5
	// JoinsSettleAfter is how long the servers must stay the same before groups are opened for them.
	JoinsSettleAfter = time.Second
	// avoidAfter is how long a server may be down before groups are opened without it, if every open group has it.
	avoidAfter = 2 * time.Second
	// FullAfter is how long a server must stay full before groups are opened without it. Garbage is dropped sooner than that.
	FullAfter = 4 * time.Second
)

// openGroups keeps each server in its share of the open groups. It copies no bytes: it opens, closes and creates groups,
// and moves only those that are empty.
func (d *survey) openGroups() {
	usable, isLastResort := d.usableServers()
	if usable == nil {
		return
	}
	mix := d.sets.NewMix(usable)
	for id, planned := range d.plannedSpace() {
		mix.HasEnough[id] = d.space[id].Capacity > 0 && planned >= enoughGroups*float64(d.space[id].Capacity)
	}
	byTriple := map[config.Owners][]Group{}
	var spare []Group // empty, and on servers that are no longer a copyset
	for _, g := range d.groups {
		holders := place.Sorted(g.CopyHolders())
		switch {
		case g.Sealed && g.isEmpty():
			// It is about to be deleted.
		case slices.ContainsFunc(holders[:], d.Leaving) || d.isOutdated(g):
			d.SetClosed(g, true)
		case !mix.AllUsable(holders):
			// Writers pass it over, but for when they have no better one.
		case !mix.Separated(holders) && isLastResort(holders) && g.Bytes < d.sizeLimit(g):
			// The groups that are spread better may have no quorum, and no other can be opened.
		case !g.IsWide() && !mix.IsCopyset(holders) && d.Term.Triples[holders] == 0 && d.movesForFree(g):
			spare = append(spare, g)
		case !mix.Separated(holders):
			d.SetClosed(g, true)
		case g.Bytes >= d.sizeLimit(g):
			d.SetClosed(g, true)
			mix.Add(holders, place.Filled)
		default:
			mix.Add(holders, d.stateOf(g))
			byTriple[holders] = append(byTriple[holders], g)
		}
	}
	for _, change := range mix.Changes() {
		for range d.openOrClose(byTriple[change.Servers], change.Groups) {
			if len(spare) == 0 {
				d.CreateGroup(change.Servers)
				continue
			}
			d.SetClosed(spare[0], false)
			d.moveGroup(spare[0], spare[0].withRow(0, change.Servers))
			spare = spare[1:]
		}
	}
	for _, g := range spare {
		d.SetClosed(g, true)
	}
}

// plannedSpace returns, by server id, what its groups would take if each were at its limit.
// It counts no shards that have yet to be made, since some blobs are never coded. An outdated group grows no more.
func (d *survey) plannedSpace() []float64 {
	planned := make([]float64, len(d.space))
	for _, g := range d.groups {
		for slot, id := range g.Holders {
			if slot < config.Copies && !d.isOutdated(g) {
				planned[id] += float64(d.sizeLimit(g))
			} else {
				planned[id] += float64(g.rowBytes(slot / config.Copies))
			}
		}
	}
	return planned
}

// usableServers says, by server id, which servers new groups may be on. It is nil if there are too few.
// isLastResort reports whether too few servers work for a whole group, and a quorum of them are among some holders.
func (d *survey) usableServers() (_ []bool, isLastResort func(config.Owners) bool) {
	_, dead := d.Departures()
	lasting := func(id config.ServerID) bool {
		full := d.space[id].Full() && d.Elapsed-d.Term.Servers[id].HadRoom >= FullAfter
		return !dead[id] && !d.isReplaced(id) && !full
	}
	unreached := d.Term.Unreached()
	working := func(id config.ServerID) bool {
		return lasting(id) && !slices.Contains(unreached, id) && (d.Health[id] != place.Down || d.Elapsed-d.Term.Servers[id].DownSince < avoidAfter)
	}
	tooFew := core.CountFunc(d.sets.Servers, working) < config.Copies
	isLastResort = func(holders config.Owners) bool {
		return tooFew && core.CountFunc(holders[:], working) >= config.Quorum
	}
	// Short outages change nothing while writers have groups with three holders. In a mass outage two will do,
	// unless one server is in all of those.
	need := config.Copies
	if core.InMassOutage(len(d.sets.Servers), len(d.sets.Servers)-core.CountFunc(d.sets.Servers, working)) ||
		len(core.Outage(d.Config, d.sets.Servers, func(id config.ServerID) bool { return d.Health[id] == place.Down && !d.isReplaced(id) })) > 0 {
		need = config.Quorum
	}
	needed := func(id config.ServerID) bool { return !d.isReplaced(id) }
	tests := []func(config.ServerID) bool{working, lasting, needed, func(config.ServerID) bool { return true }}
	var good openSet
	for _, g := range d.groups {
		if core.CountFunc(g.Holders[:config.Copies], working) >= need && (d.sets.SpansZones(g.CopyHolders()) || d.isStandIn(g)) {
			good.add(g.Group, working)
		}
	}
	if good.outlastsAFault() {
		tests = tests[1:]
	}
	for _, test := range tests {
		if core.CountFunc(d.sets.Servers, test) < config.Copies {
			continue
		}
		usable := make([]bool, len(d.Health))
		for _, id := range d.sets.Servers {
			usable[id] = test(id)
		}
		return usable, isLastResort
	}
	return nil, isLastResort
}

// isReplaced reports whether a server is down, and no group needs it any more.
func (d *Draft) isReplaced(id config.ServerID) bool {
	return d.Health[id] == place.Down && !d.Term.Servers[id].IsMember
}

// movesForFree reports whether a group is healthy and empty. A blob that arrives meanwhile is repaired like any other.
func (d *survey) movesForFree(g Group) bool {
	down := func(id config.ServerID) bool { return d.Health[id] != place.Up }
	return g.IsComplete() && !d.isStandIn(g) && !slices.ContainsFunc(g.Holders, down) && (d.Config.LastBucket == 0 || g.isEmpty())
}

// sizeLimit is the size at which a group is closed.
func (d *survey) sizeLimit(g Group) int64 {
	limit := int64(math.MaxInt64)
	for _, id := range g.Holders {
		if s := d.space[id]; s.Capacity > 0 {
			limit = min(limit, s.Capacity/SlotsPerServer)
		}
	}
	return limit
}

func (d *survey) stateOf(g Group) place.GroupState {
	switch {
	case !g.Closed:
		return place.Open
	case float64(g.Bytes) <= ReopenBelow*float64(d.sizeLimit(g)):
		return place.Reusable
	}
	return place.Filled
}

// openOrClose opens that many of the groups, smallest first, or if it is negative closes the largest.
// It returns how many more it would have opened.
func (d *survey) openOrClose(groups []Group, change int) (lacking int) {
	slices.SortStableFunc(groups, func(a, b Group) int { return cmp.Compare(a.Bytes, b.Bytes) })
	for _, g := range groups {
		if change > 0 && d.stateOf(g) == place.Reusable {
			d.SetClosed(g, false)
			change--
		}
	}
	for _, g := range slices.Backward(groups) {
		if change < 0 && !g.Closed {
			d.SetClosed(g, true)
			change++
		}
	}
	return change
}

// SetClosed closes a group to new blobs, or opens it. A redeploy's stand-in stays open.
func (d *Draft) SetClosed(g Group, closed bool) {
	if g.Closed != closed && (!closed || !d.isStandIn(g)) {
		d.Delta.CloseGroups = append(d.Delta.CloseGroups, config.GroupClosing{Group: g.ID, Closed: closed})
	}
}

// CreateGroup varies which server has the first slot.
func (d *Draft) CreateGroup(servers config.Owners) {
	id := int(d.Config.LastGroup) + len(d.Delta.CreateGroups) + 1
	if id <= int(record.MaxGroupID) {
		first := id % len(servers)
		d.Delta.CreateGroups = append(d.Delta.CreateGroups, config.NewGroup{Holders: slices.Concat(servers[first:], servers[:first])})
	}
}

// moveGroup gives a group to other holders, slot by slot.
func (d *Draft) moveGroup(g Group, holders []config.ServerID) {
	for slot, id := range holders {
		if id != g.Holders[slot] {
			d.moveSlot(config.SlotMove{Group: g.ID, Slot: slot, To: id})
		}
	}
}

func (d *Draft) moveSlot(move config.SlotMove) {
	d.Delta.MoveSlots = append(d.Delta.MoveSlots, move)
	d.claimedGroups[move.Group] = struct{}{}
}

// isStandIn reports whether a redeploy needs the group to stay open, and where it is.
func (d *Draft) isStandIn(g Group) bool {
	r := cmp.Or(d.Delta.Redeploy, d.Config.Redeploy)
	return r != nil && r.StandIn == g.ID && len(d.AllResting()) > 0
}
