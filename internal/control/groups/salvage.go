package groups

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// salvagedGroup is a group that must complete on more faults than it survives.
type salvagedGroup struct {
	of      Group
	lost    []config.ServerID // the members to give up
	holders []config.ServerID // without them
}

// toSalvage returns the groups that have too many faults, or would have if the named servers were given up.
// The controller gives up on those in the other groups by itself.
func (m *slotMover) toSalvage(named []config.ServerID) (salvaged []salvagedGroup, err error) {
	for _, g := range m.groups {
		lost := slices.DeleteFunc(m.unheard(g), func(id config.ServerID) bool { return !slices.Contains(named, id) })
		faulty := func(id config.ServerID) bool {
			return slices.Contains(lost, id) || slices.Contains(g.GivenUp, id) || g.isWiped(id)
		}
		if g.sparesUnasked(faulty) || len(lost) == 0 && !g.isBlocked() {
			continue
		}
		stripe := g.stripe(nil)
		for i, id := range g.Holders {
			if !slices.Contains(lost, id) {
				continue
			}
			item, slot := stripe[i/config.Copies], i%config.Copies
			to := m.groupLayout().Emptiest(item, slot)
			if to == 0 {
				return nil, fmt.Errorf("no server can take the slot of %s in group %d: add some with room, or start the lost ones with empty disks and name none",
					m.Config.Server(id).Name, g.ID)
			}
			m.layout.Assign(item, slot, to)
		}
		salvaged = append(salvaged, salvagedGroup{g, lost, stripe.Holders()})
	}
	return salvaged, nil
}

func (m *slotMover) describeSalvage(salvaged []salvagedGroup) []api.LostGroup {
	described := []api.LostGroup{}
	for _, s := range salvaged {
		lost, faulty := api.LostGroup{Group: s.of.ID, Bytes: s.of.fileBytes(), Survivors: []string{}}, slices.Concat(s.lost, s.of.GivenUp, s.of.wipedBut(0))
		var shards config.Slots
		for _, id := range s.of.Members() {
			if slices.Contains(faulty, id) {
				continue
			}
			shards |= s.of.SlotsHeld(id)
			if s.of.SlotsHeld(id).HasCopy() {
				lost.Survivors = append(lost.Survivors, m.Config.Server(id).Name)
			}
		}
		if s.of.IsWide() {
			lost.ShardsLeft, lost.ShardsNeeded = shards.Count(), s.of.Code.K
		}
		described = append(described, lost)
	}
	return described
}

// PlanSalvage describes the groups that have too many faults without the servers that are given up, and finds them new holders.
// The draft changes only if carryOut is called.
func (d *Draft) PlanSalvage(givenUp []config.ServerID) (groups []api.LostGroup, carryOut func(), err error) {
	m := d.newSurvey().newSlotMover()
	salvaged, err := m.toSalvage(givenUp)
	return m.describeSalvage(salvaged), func() {
		for _, s := range salvaged {
			d.moveGroup(s.of, s.holders)
			for _, id := range s.lost {
				d.giveUp(s.of, id)
			}
			d.Delta.SalvageGroups, d.claimedGroups[s.of.ID] = append(d.Delta.SalvageGroups, s.of.ID), struct{}{}
		}
	}, err
}
