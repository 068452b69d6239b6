package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

const (
	// A group is closed once a slot takes 1/slotsPerServer of a holder's space.
	slotsPerServer = 64
	// reopenBelow is the share of that limit under which it is opened again, rather than a new group made.
	// Deletes thin all groups out alike, so a low share would leave many closed groups with room that nobody uses.
	reopenBelow = 0.875
	// A server has enough groups once they could take this many times its space. So their number is bounded, whatever happens.
	enoughGroups = 1.5
	// joinsSettleAfter is how long the servers must stay the same before groups are opened for them.
	joinsSettleAfter = time.Second
	// avoidAfter is how long a server may be down before groups are opened without it, if every open group has it.
	avoidAfter = 2 * time.Second
	// fullAfter is how long a server must stay full before groups are opened without it. Garbage is dropped sooner than that.
	fullAfter = 4 * time.Second
)

// groupDraft is the part of a draft that decides where groups are. Its slices are indexed by server id.
type groupDraft struct {
	*draft
	groups []group // in order of id
	space  []space
	sets   *place.Copysets // with the disks' sizes in the weights
}

func (d *draft) newGroupDraft() *groupDraft {
	space := d.term.member.heartbeats.spaces(d.config.ServerCount())
	sizes := make([]float64, len(space))
	for id, s := range space {
		sizes[id] = float64(s.capacity)
	}
	return &groupDraft{d, d.term.holdings.all(d.config), space, d.copysets().BySize(sizes)}
}

// group returns one that the config has.
func (d *groupDraft) group(id record.GroupID) group {
	i, _ := slices.BinarySearchFunc(d.groups, id, func(g group, id record.GroupID) int { return cmp.Compare(g.ID, id) })
	return d.groups[i]
}

// maintainGroups takes the decisions on groups that nobody has ordered.
func (d *draft) maintainGroups() {
	t := d.term
	if len(d.delta.Leave)+len(d.delta.GiveUp) > 0 {
		return // who may hold slots is changing
	}
	// The first bucket finds groups on all the servers, however lately they joined.
	firstBucket := d.config.LastBucket == 0 && len(d.delta.CreateBuckets) > 0
	if firstBucket || d.config.LastGroup == 0 && d.config.ServerCount() >= config.Copies {
		d.newGroupDraft().openGroups()
		return
	}
	if len(d.delta.Boots)+len(d.delta.PutPlans) > 0 || !d.informed() || d.elapsed-t.groupsMaintained < maintainEvery {
		return
	}
	t.groupsMaintained = d.elapsed
	t.holdings.forgetDeleted(d.config)
	groups := d.newGroupDraft()
	groups.noteServers()
	if !groups.measured() {
		return
	}
	groups.newSlotMover().moveSlots()
	if len(d.claimedGroups) == 0 && d.elapsed-t.serversChanged >= joinsSettleAfter {
		groups.openGroups()
	}
	groups.deleteEmptyGroups()
}

// noteServers brings up to date which servers the groups need, and which have room.
func (d *groupDraft) noteServers() {
	servers := d.term.servers
	for id := range servers {
		servers[id].isMember = false
		if !d.space[id].full() {
			servers[id].hadRoom = d.elapsed
		}
	}
	for _, g := range d.groups {
		for _, id := range g.Members() {
			servers[id].isMember = true
		}
	}
}

// measured reports whether a new controller has heard the groups' sizes, or has waited long enough for them.
func (d *groupDraft) measured() bool {
	return d.elapsed-d.term.began >= measuredAfter || !slices.ContainsFunc(d.groups, func(g group) bool { return len(g.holdings) == 0 })
}

// openGroups keeps each server in its share of the open groups. It copies no bytes: it opens, closes and creates groups,
// and moves only those that are empty.
func (d *groupDraft) openGroups() {
	usable := d.usableServers()
	if usable == nil {
		return
	}
	mix := d.sets.NewMix(usable)
	for id, planned := range d.plannedSpace() {
		mix.HasEnough[id] = d.space[id].capacity > 0 && planned >= enoughGroups*float64(d.space[id].capacity)
	}
	byTriple := map[config.Owners][]group{}
	var spare []group // empty, and on servers that are no longer a copyset
	for _, g := range d.groups {
		holders := place.Sorted(g.copyHolders())
		switch {
		case g.Sealed && g.isEmpty():
			// It is about to be deleted.
		case slices.ContainsFunc(g.Holders, d.leaving):
			d.setClosed(g, true)
		case !mix.AllUsable(holders):
			// Writers pass it over, but for when they have no better one.
		case !mix.IsCopyset(holders) && d.term.triples[holders] == 0 && d.movesForFree(g):
			spare = append(spare, g)
		case !mix.Separated(holders):
			d.setClosed(g, true)
		case g.bytes >= d.sizeLimit(g):
			d.setClosed(g, true)
			mix.Add(holders, place.Filled)
		default:
			mix.Add(holders, d.stateOf(g))
			byTriple[holders] = append(byTriple[holders], g)
		}
	}
	for _, change := range mix.Changes() {
		for range d.openOrClose(byTriple[change.Servers], change.Groups) {
			if len(spare) == 0 {
				d.createGroup(change.Servers)
				continue
			}
			d.setClosed(spare[0], false)
			d.moveGroup(spare[0], change.Servers)
			spare = spare[1:]
		}
	}
	for _, g := range spare {
		d.setClosed(g, true)
	}
}

// plannedSpace returns, by server id, what its groups would take if each were at its limit.
func (d *groupDraft) plannedSpace() []float64 {
	planned := make([]float64, len(d.space))
	for _, g := range d.groups {
		for _, id := range g.Holders {
			planned[id] += float64(d.sizeLimit(g))
		}
	}
	return planned
}

// usableServers says, by server id, which servers new groups may be on. It is nil if there are too few.
func (d *groupDraft) usableServers() []bool {
	_, dead := d.departures()
	lasting := func(id config.ServerID) bool {
		replaced := d.health[id] == place.Down && !d.term.servers[id].isMember
		full := d.space[id].full() && d.elapsed-d.term.servers[id].hadRoom >= fullAfter
		return !dead[id] && !replaced && !full
	}
	working := func(id config.ServerID) bool {
		return lasting(id) && (d.health[id] != place.Down || d.elapsed-d.term.servers[id].downSince < avoidAfter)
	}
	// Short outages change nothing while writers have groups with three holders. In a mass outage two will do.
	need := config.Copies
	if inMassOutage(len(d.sets.Servers), len(d.sets.Servers)-countFunc(d.sets.Servers, working)) {
		need = config.Quorum
	}
	tests := []func(config.ServerID) bool{working, lasting, func(config.ServerID) bool { return true }}
	if slices.ContainsFunc(d.groups, func(g group) bool {
		return !g.Closed && countFunc(g.Holders, working) >= need && (d.sets.SpansZones(g.copyHolders()) || d.isStandIn(g))
	}) {
		tests = tests[1:]
	}
	for _, test := range tests {
		if countFunc(d.sets.Servers, test) < config.Copies {
			continue
		}
		usable := make([]bool, len(d.health))
		for _, id := range d.sets.Servers {
			usable[id] = test(id)
		}
		return usable
	}
	return nil
}

func countFunc(servers []config.ServerID, test func(config.ServerID) bool) (n int) {
	for _, id := range servers {
		if test(id) {
			n++
		}
	}
	return n
}

// movesForFree reports whether a group is healthy and empty. A blob that arrives meanwhile is repaired like any other.
func (d *groupDraft) movesForFree(g group) bool {
	return g.IsComplete() && !d.isStandIn(g) && d.health.CountUp(g.copyHolders()) == config.Copies && (d.config.LastBucket == 0 || g.isEmpty())
}

// sizeLimit is the size at which a group is closed.
func (d *groupDraft) sizeLimit(g group) int64 {
	limit := int64(math.MaxInt64)
	for _, id := range g.Holders {
		if s := d.space[id]; s.capacity > 0 {
			limit = min(limit, s.capacity/slotsPerServer)
		}
	}
	return limit
}

func (d *groupDraft) stateOf(g group) place.GroupState {
	switch {
	case !g.Closed:
		return place.Open
	case float64(g.bytes) <= reopenBelow*float64(d.sizeLimit(g)):
		return place.Reusable
	}
	return place.Filled
}

// openOrClose opens that many of the groups, smallest first, or if it is negative closes the largest.
// It returns how many more it would have opened.
func (d *groupDraft) openOrClose(groups []group, change int) (lacking int) {
	slices.SortStableFunc(groups, func(a, b group) int { return cmp.Compare(a.bytes, b.bytes) })
	for _, g := range groups {
		if change > 0 && d.stateOf(g) == place.Reusable {
			d.setClosed(g, false)
			change--
		}
	}
	for _, g := range slices.Backward(groups) {
		if change < 0 && !g.Closed {
			d.setClosed(g, true)
			change++
		}
	}
	return change
}

func (d *draft) setClosed(g group, closed bool) {
	if g.Closed != closed && (!closed || !d.isStandIn(g)) {
		d.delta.CloseGroups = append(d.delta.CloseGroups, config.GroupClosing{Group: g.ID, Closed: closed})
	}
}

// createGroup varies which server has the first slot.
func (d *draft) createGroup(servers config.Owners) {
	id := int(d.config.LastGroup) + len(d.delta.CreateGroups) + 1
	if id <= int(record.MaxGroupID) {
		first := id % len(servers)
		d.delta.CreateGroups = append(d.delta.CreateGroups, config.NewGroup{Holders: slices.Concat(servers[first:], servers[:first])})
	}
}

// moveGroup gives a group to other holders. Those that stay keep their slots.
func (d *draft) moveGroup(g group, holders config.Owners) {
	for slot, id := range place.KeepSlots(g.copyHolders(), holders) {
		if id != g.Holders[slot] {
			d.moveSlot(config.SlotMove{Group: g.ID, Slot: slot, To: id})
		}
	}
}

func (d *draft) moveSlot(move config.SlotMove) {
	d.delta.MoveSlots = append(d.delta.MoveSlots, move)
	d.claimedGroups[move.Group] = struct{}{}
}
