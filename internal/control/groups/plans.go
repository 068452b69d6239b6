package groups

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// afterHandover returns the holders once what is left of a handover has been done.
func afterHandover(holders config.Owners, h config.GroupHandover) config.Owners {
	return core.HandBack(holders, config.Handover{From: h.To, To: h.From})
}

// futureHolders returns the holders that rows will have once the pending plans that start by a time have run.
func futureHolders(c *config.Config, by config.Time) plannedRows {
	future := plannedRows{}
	for plan := range c.Plans() {
		if !plan.GroupsPending || groupsStart(plan) > by {
			continue
		}
		for _, h := range plan.Groups {
			holders := future.holders(c.Group(h.Group), h.Row)
			if next := afterHandover(holders, h); next != holders {
				future[rowID{h.Group, h.Row}] = next
			}
		}
	}
	return future
}

// groupsStart returns when a plan's groups begin to change hands, or to go back.
func groupsStart(plan *config.Plan) config.Time {
	if plan.Cancelled != nil {
		return plan.Cancelled.Start
	}
	return plan.Start
}

// runPlans begins as many of the plans' handovers as the limits allow, and returns the groups that still wait for one.
func (m *slotMover) runPlans() groupSet {
	m.advanceDirDrains()
	waiting := groupSet{}
	for plan := range m.Config.Plans() {
		if !plan.GroupsPending || groupsStart(plan) > m.Now {
			continue
		}
		left := 0
		for _, h := range plan.Groups {
			if m.runHandover(h) {
				waiting[h.Group] = struct{}{}
				left++
			}
		}
		if left == 0 {
			ended := *plan
			ended.Groups, ended.GroupsPending = m.withEnds(plan.Groups), false
			m.Delta.PutPlans = append(m.Delta.PutPlans, ended)
		}
	}
	return waiting
}

// withEnds sets EndsAt in handovers that have all begun, so that later moves of their groups are not taken for them.
func (m *slotMover) withEnds(handovers []config.GroupHandover) []config.GroupHandover {
	handovers = slices.Clone(handovers)
	for i, h := range handovers {
		_, changesNow := m.claimedGroups[h.Group]
		handovers[i].EndsAt = m.group(h.Group).Epoch + config.Epoch(core.OneIf(changesNow))
	}
	return handovers
}

// runHandover reports whether the handover has yet to begin. One that no longer makes sense is passed over.
func (m *slotMover) runHandover(h config.GroupHandover) (waits bool) {
	g := m.group(h.Group)
	old := g.Row(h.Row)
	next := afterHandover(old, h)
	unfit := func(id config.ServerID) bool {
		return !old.Has(id) && (m.Leaving(id) || m.dead[id] || m.space[id].Known && m.room(id) <= float64(g.rowBytes(h.Row)))
	}
	if next == old || slices.ContainsFunc(next[:], unfit) || m.sets.Clashes(next) > max(m.sets.Clashes(old), m.sets.Clashes(h.To)) {
		return false
	}
	_, claimed := m.claimedGroups[g.ID]
	absent := func(id config.ServerID) bool { return !old.Has(id) && (m.Health[id] != place.Up || m.Resting(id)) }
	if claimed || slices.ContainsFunc(next[:], absent) || !m.mayMove(g, next[:], MaxPlannedMoves) {
		return true
	}
	m.handOver(g, g.withRow(h.Row, next))
	return false
}

// planningSlots returns a slotMover for an order, whose layout also prefers the triples that the order gives to routes.
func (d *Draft) planningSlots(plan *config.Plan) (*slotMover, error) {
	groups := d.newSurvey()
	if !groups.measured() {
		return nil, core.ErrUnmeasured
	}
	m := groups.newSlotMover()
	for _, h := range plan.Handovers {
		m.groupLayout().Prefer(h.To)
	}
	return m, nil
}

// noteGroup adds to a plan that a row of a group passes from some holders to others.
func noteGroup(plan *config.Plan, g Group, row int, from, to config.Owners) {
	if moved := place.Newcomers(from, to); moved > 0 {
		plan.Groups = append(plan.Groups, config.GroupHandover{Group: g.ID, From: from, To: to, Row: row})
		plan.GroupsPending = true
		plan.Slots += moved
		plan.Bytes += g.rowBytes(row) * int64(moved)
	}
}

// PlanDrain adds to a drain the slots that its server will hold. Those that it gets later are moved without a plan.
func (d *Draft) PlanDrain(plan *config.Plan) error {
	m, err := d.planningSlots(plan)
	if err != nil {
		return err
	}
	layout, future := m.groupLayout(), futureHolders(d.Config, core.EndOfTime)
	groups := slices.Clone(m.groups)
	slices.SortStableFunc(groups, func(a, b Group) int { return cmp.Compare(b.Bytes, a.Bytes) })
	for _, g := range groups {
		for row, item := range g.stripe(future) {
			from := item.Owners
			slot := slices.Index(from[:], plan.Server)
			if slot < 0 {
				continue
			}
			item.CanWait = true
			to := layout.Emptiest(item, slot)
			if to == 0 {
				return m.noHolder(g, item)
			}
			layout.Assign(item, slot, to)
			noteGroup(plan, g, row, from, item.Owners)
		}
	}
	return nil
}

// noHolder explains why no other server can take a slot of a group.
func (m *slotMover) noHolder(g Group, item *place.Item) error {
	id := m.layout.Roomiest(item)
	if id == 0 {
		return errors.New("too few other servers are up to take its pieces")
	}
	return fmt.Errorf("no room for its pieces of group %d: they need %s, and the most that a server has left after the pieces that it is due to get is %s, on %s; "+
		"delete files or add servers", g.ID, humanize.IBytes(uint64(item.Need.Bytes)), humanize.IBytes(uint64(max(m.layout.Room[id], 0))), m.Config.Server(id).Name)
}

// PlanRebalance adds to a plan the moves that even out the disks. Groups that have plans of their own are left to them.
func (d *Draft) PlanRebalance(plan *config.Plan) error {
	m, err := d.planningSlots(plan)
	if err != nil {
		return err
	}
	layout, future := m.groupLayout(), futureHolders(d.Config, core.EndOfTime)
	for _, id := range layout.Servers {
		if layout.Health[id] != place.Up && layout.Held[id].Bytes > 0 {
			return fmt.Errorf("%s is down or being redeployed: wait for it, or drain it first", d.Config.Server(id).Name)
		}
	}
	var groups []Group
	var stripes []place.Stripe
	for _, g := range m.groups {
		if !future.changes(g.Group) && g.Bytes > 0 && !slices.ContainsFunc(g.Holders, d.Leaving) {
			groups, stripes = append(groups, g), append(stripes, g.stripe(nil))
		}
	}
	layout.Balance(slices.Concat(stripes...))
	for i, g := range groups {
		for row, item := range stripes[i] {
			noteGroup(plan, g, row, g.Row(row), place.KeepSlots(g.Row(row), item.Owners))
		}
	}
	full := slices.IndexFunc(layout.Servers, func(id config.ServerID) bool { return m.space[id].Full() })
	if plan.Routes+plan.Slots == 0 && len(future) == 0 && full >= 0 {
		return fmt.Errorf("the disk of %s is full, and nothing can leave it: add a server with room to its zone, or delete files",
			d.Config.Server(layout.Servers[full]).Name)
	}
	return nil
}

// Undo returns the handovers that take back what a plan has done to groups. Nothing goes to a server that is gone.
func (d *Draft) Undo(plan *config.Plan, gone func(config.ServerID) bool, outcome *config.Cancellation) (back []config.GroupHandover) {
	for _, h := range plan.Groups {
		holders := d.Config.Group(h.Group).Row(h.Row)
		if plan.GroupsPending {
			outcome.SlotsUnplanned += place.Newcomers(holders, afterHandover(holders, h))
		}
		for slot, id := range h.From {
			if id != 0 && gone(id) {
				h.From[slot] = h.To[slot]
			}
		}
		if old := core.HandBack(holders, config.Handover{From: h.From, To: h.To}); old != holders {
			back = append(back, config.GroupHandover{Group: h.Group, From: holders, To: old, Row: h.Row})
			outcome.SlotsHandedBack += place.Newcomers(holders, old)
		}
	}
	return back
}
