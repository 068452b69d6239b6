package groups

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

const (
	// MaxPlannedMoves bounds the moves of slots that a server takes part in at once, so that the first ones finish soon.
	MaxPlannedMoves = 4
	// MaxRepairMoves is the higher bound for moves that restore a copy.
	MaxRepairMoves = 8
	// A group of up to smallGroup bytes moves at once, and does not count toward those limits.
	smallGroup = 16 << 20
	// To keep to a triple that is in use, a slot goes to a server that has this much more to fetch.
	busierForTriple = 1
	// drainedGoneAfter is how long a server that is being drained may be down before it is taken to be gone.
	drainedGoneAfter = 5 * time.Second
)

// slotMover is the part of a draft that gives slots to other servers. Its slices are indexed by server id.
type slotMover struct {
	*survey
	drained, dead []bool
	resting       []config.ServerID // a redeploy's batch
	moving        []int             // how many of its groups are changing hands
	lacking       []float64         // the bytes that it has yet to fetch
	noSuccessor   groupSet          // those with a slot that no server can take
	spreading     bool              // some group is being spread, or waits for its turn
	layout        *place.Layout
	kept          place.Rooms // nil until needed
}

func (d *survey) newSlotMover() *slotMover {
	m := &slotMover{survey: d, noSuccessor: groupSet{}, moving: make([]int, len(d.Health)), lacking: make([]float64, len(d.Health))}
	m.drained, m.dead = d.Departures()
	m.resting = d.AllResting()
	for _, g := range d.groups {
		if g.IsComplete() {
			continue
		}
		// A move that cannot finish must not keep others waiting.
		counts := g.isMoving() && g.Bytes > smallGroup && len(m.unheard(g)) == 0 &&
			!slices.ContainsFunc(g.Holders, func(id config.ServerID) bool { return d.space[id].Full() })
		for _, id := range g.Servers() {
			m.lacking[id] += float64(max(g.bytesFor(id)-g.On(id).Bytes, 0))
			if counts {
				m.moving[id]++
			}
		}
	}
	return m
}

// unheard returns the members that are not up, and that the group's epoch cannot complete without.
func (d *survey) unheard(g Group) []config.ServerID {
	return slices.DeleteFunc(g.Members(), func(id config.ServerID) bool {
		return d.Health[id] == place.Up || slices.Contains(g.GivenUp, id)
	})
}

// moveSlots restores copies and shards first, the most endangered before the others. Then it carries out plans,
// and then spreads groups that have too much in one place.
func (m *slotMover) moveSlots() {
	isUp := func(id config.ServerID) bool { return m.Health[id] == place.Up }
	var short []Group
	margins := map[record.GroupID]int{}
	for _, g := range m.groups {
		if slices.ContainsFunc(g.Former, m.isGone) || slices.ContainsFunc(g.Holders, func(id config.ServerID) bool { return m.needsRepair(g, id) }) {
			short, margins[g.ID] = append(short, g), g.margin(isUp)
		}
	}
	slices.SortStableFunc(short, func(a, b Group) int { return cmp.Compare(margins[a.ID], margins[b.ID]) })
	for _, g := range short {
		if slices.ContainsFunc(g.Members(), isUp) {
			m.repair(g)
		}
	}
	planned := m.runPlans()
	for _, g := range m.groups {
		_, claimed := m.claimedGroups[g.ID]
		_, isPlanned := planned[g.ID]
		switch {
		case claimed || isPlanned:
		case slices.ContainsFunc(g.Holders, m.isDrained):
			m.evict(g, m.isDrained, MaxPlannedMoves)
		case g.IsComplete() && m.isCrowded(g):
			m.separate(g)
		}
	}
	m.tracker.noSuccessor.Store(int64(len(m.noSuccessor)))
}

// isCrowded reports whether a group has too much in one place. A wide one codes nothing until that is mended.
func (m *slotMover) isCrowded(g Group) bool {
	return g.IsWide() && !m.sets.IsSpread(g.Holders, g.Code.Rows()) || !m.sets.SpansZones(g.CopyHolders())
}

func (m *slotMover) isDrained(id config.ServerID) bool { return m.drained[id] }

// isGone reports whether a server that is down is no longer waited for.
func (m *slotMover) isGone(id config.ServerID) bool {
	if m.drained[id] {
		return m.Health[id] == place.Down && m.Elapsed-m.Term.Servers[id].DownSince >= min(drainedGoneAfter, m.Config.Settings.ReplaceAfter)
	}
	return m.dead[id] && m.Config.Settings.ReplaceRoutes > 0
}

// needsRepair reports whether a holder is gone, or is full and has long fetched none of the pieces that it misses.
func (m *slotMover) needsRepair(g Group, id config.ServerID) bool {
	s := m.Config.Settings
	if m.space[id].MayRefuse() && m.Health[id] == place.Up && s.ReplaceRoutes > 0 {
		if r := g.On(id); r.Missing > 0 && m.Elapsed-r.progressed >= s.ReplaceAfter {
			return true
		}
	}
	return m.isGone(id)
}

// repair gives other servers the slots of holders that need it, and gives up on a member if rule B7 allows.
// Moving a slot is always safe: its old holder stays a member, and the epoch waits for it until it is given up.
func (m *slotMover) repair(g Group) {
	needsRepair := func(id config.ServerID) bool { return m.needsRepair(g, id) }
	holders := m.evict(g, needsRepair, MaxRepairMoves)
	for _, gone := range m.toGiveUp(g) {
		if !slices.Contains(holders, gone) {
			m.giveUp(g, gone)
		}
	}
}

// toGiveUp returns the members that a group may do without. That is all who are not up, or none:
// to give up on some would not complete the epoch, and those might be the ones to come back.
func (m *slotMover) toGiveUp(g Group) []config.ServerID {
	unheard := m.unheard(g)
	faulty := func(id config.ServerID) bool {
		return slices.Contains(unheard, id) || slices.Contains(g.GivenUp, id) || g.isWiped(id)
	}
	if core.CountFunc(unheard, m.isGone) < len(unheard) || !g.sparesUnasked(faulty) {
		return nil
	}
	return unheard
}

func (d *Draft) giveUp(g Group, member config.ServerID) {
	d.Delta.GiveUpMembers = append(d.Delta.GiveUpMembers, config.GroupMember{Group: g.ID, Server: member})
	d.claimedGroups[g.ID] = struct{}{}
}

// evict gives other servers the slots of the holders that must go, unless the move has to wait. It returns the new holders.
func (m *slotMover) evict(g Group, mustGo func(config.ServerID) bool, limit int) []config.ServerID {
	// No successor helps if a holder that stays is at the limit.
	if !slices.ContainsFunc(g.Holders, mustGo) || !m.mayMove(g, slices.DeleteFunc(g.Servers(), mustGo), limit) {
		return g.Holders
	}
	layout, stripe := m.groupLayout(), g.stripe(nil)
	for i, id := range g.Holders {
		if !mustGo(id) {
			continue
		}
		item, slot := stripe[i/config.Copies], i%config.Copies
		item.Need.Leave, item.CanWait = nil, limit == MaxPlannedMoves
		if !m.drained[id] {
			item.Need.Leave = m.keptForWrites(g)
		}
		layout.TriplePenalty = busierForTriple
		if i >= config.Copies {
			layout.TriplePenalty = core.FullerForTriple // three failures in a row of shards lose nothing, so speed counts for more
		}
		// What a server has yet to fetch counts far more than what it has, so that many share the copying.
		// Wide groups give it more slots, and smaller ones.
		to := layout.Successor(item, slot, func(id config.ServerID) float64 {
			return m.lacking[id] + item.Bytes + layout.Held[id].Bytes/float64(10*len(stripe))
		})
		if to == 0 {
			m.noSuccessor[g.ID] = struct{}{}
		} else if !slices.Contains(m.resting, to) && m.mayMove(g, []config.ServerID{to}, limit) {
			layout.Assign(item, slot, to)
		}
	}
	m.handOver(g, stripe.Holders())
	return stripe.Holders()
}

// separate mends a group that was opened, or moved, while a zone or the whole cluster had no server to spare.
func (m *slotMover) separate(g Group) {
	absent := func(id config.ServerID) bool { return m.Health[id] != place.Up || m.Leaving(id) }
	if slices.ContainsFunc(g.Holders, absent) {
		return
	}
	if !m.mayMove(g, g.Holders, MaxPlannedMoves) {
		m.spreading = true
		return
	}
	stripe := g.stripe(nil)
	// Each change lowers the risk, and may allow another.
	for before := []config.ServerID(nil); !slices.Equal(before, stripe.Holders()); {
		before = stripe.Holders()
		for _, item := range slices.Backward(stripe) { // a slot for shards alone has the least to copy
			item.Need.Leave = m.keptForWrites(g)
			m.groupLayout().SeparateZones(item)
		}
	}
	m.spreading = m.spreading || !slices.Equal(g.Holders, stripe.Holders())
	if m.mayMove(g, stripe.Holders(), MaxPlannedMoves) {
		m.handOver(g, stripe.Holders())
	}
}

// mayMove lets a group of a redeploy's batch begin its repair at once, and no move that the batch would only have to wait for.
func (m *slotMover) mayMove(g Group, servers []config.ServerID, limit int) bool {
	if g.Bytes > smallGroup && slices.ContainsFunc(m.resting, g.HasMember) {
		if limit == MaxRepairMoves {
			return true
		}
		if m.readiesItself(g) {
			return false
		}
	}
	return g.Bytes <= smallGroup || !slices.ContainsFunc(servers, func(id config.ServerID) bool { return m.moving[id] >= limit })
}

// readiesItself reports whether a group will come to spare the batch with no move. Otherwise a move may be what the batch needs.
func (m *slotMover) readiesItself(g Group) bool {
	isStuck := func(id config.ServerID) bool {
		return !slices.Contains(m.resting, id) && (m.Health[id] != place.Up || g.HasLostDisk(id) || m.space[id].MayRefuse() && g.On(id).Missing > 0)
	}
	return g.CanSpare(m.resting, g.SlotsOf) && !slices.ContainsFunc(g.Holders, isStuck)
}

// handOver moves a group, and counts the move against its new holders.
func (m *slotMover) handOver(g Group, holders []config.ServerID) {
	if slices.Equal(holders, g.Holders) {
		return
	}
	m.moveGroup(g, holders)
	for slot, id := range holders {
		if g.Bytes > smallGroup && slices.Index(holders, id) == slot {
			m.moving[id]++
		}
		if id != g.Holders[slot] {
			m.lacking[id] += float64(max(g.rowBytes(slot/config.Copies), 1))
		}
	}
}

// room returns how many more bytes a server can be given.
func (m *slotMover) room(id config.ServerID) float64 {
	return float64(m.space[id].Room) - m.lacking[id]
}

// groupLayout has every group, with its holders once every plan has run. It prefers the triples that routes use.
func (m *slotMover) groupLayout() *place.Layout {
	if m.layout != nil {
		return m.layout
	}
	health := m.Placeable()
	for _, id := range m.Term.Unreached() {
		if health[id] != place.Resting {
			health[id] = place.Down // it could fetch nothing, and groups are opened to do without it
		}
	}
	placer := place.NewPlacer(m.sets, health, m.Config.Version)
	for s := range m.Config.Servers() {
		if m.space[s.ID].Known {
			placer.Room[s.ID] = m.room(s.ID)
		}
	}
	m.layout = place.NewLayout(placer)
	m.layout.TriplePenalty = core.FullerForTriple
	// The order decides ties, and a simulation must replay exactly.
	for _, triple := range slices.SortedFunc(maps.Keys(m.Term.Triples), func(a, b config.Owners) int { return slices.Compare(a[:], b[:]) }) {
		m.layout.Prefer(triple)
	}
	for _, p := range m.Delta.Plan {
		m.layout.Prefer(p.Planned.Owners)
	}
	future := futureHolders(m.Config, core.EndOfTime)
	for _, g := range m.groups {
		for row, item := range g.stripe(future) {
			m.layout.Put(item, +1)
			m.layout.Prefer(item.Owners)
			placer.Room.Take(g.Row(row), item.Owners, item.Need)
		}
	}
	return m.layout
}
