package groups

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// salvagedGroup is a group that must complete on more than one fault.
type salvagedGroup struct {
	of      Group
	lost    []config.ServerID // the members to give up
	holders config.Owners     // without them
}

// toSalvage returns the groups that have two faults, or would have if the named servers were given up.
// The controller gives up on those in the other groups by itself.
func (m *slotMover) toSalvage(named []config.ServerID) (salvaged []salvagedGroup, err error) {
	for _, g := range m.groups {
		lost := slices.DeleteFunc(m.unheard(g), func(id config.ServerID) bool { return !slices.Contains(named, id) })
		faulty := func(id config.ServerID) bool {
			return slices.Contains(lost, id) || slices.Contains(g.GivenUp, id) || g.isWiped(id)
		}
		if core.CountFunc(g.Members(), faulty) < 2 || len(lost) == 0 && (!m.isBlocked(g) || m.Config.Format < faultsFormat) {
			continue
		}
		item := groupItem(g, g.copyHolders())
		for slot, id := range item.Owners {
			if !slices.Contains(lost, id) {
				continue
			}
			to := m.groupLayout().Emptiest(item, slot)
			if to == 0 {
				return nil, fmt.Errorf("no server can take the slot of %s in group %d: add some with room, or start the lost ones with empty disks and name none",
					m.Config.Server(id).Name, g.ID)
			}
			m.layout.Assign(item, slot, to)
		}
		salvaged = append(salvaged, salvagedGroup{g, lost, item.Owners})
	}
	return salvaged, nil
}

func (m *slotMover) describeSalvage(salvaged []salvagedGroup) []api.LostGroup {
	described := []api.LostGroup{}
	for _, s := range salvaged {
		lost, faulty := api.LostGroup{Group: s.of.ID, Bytes: s.of.Bytes, Survivors: []string{}}, slices.Concat(s.lost, s.of.GivenUp, s.of.wipedBut(0))
		for _, id := range s.of.Members() {
			if !slices.Contains(faulty, id) {
				lost.Survivors = append(lost.Survivors, m.Config.Server(id).Name)
			}
		}
		described = append(described, lost)
	}
	return described
}

// PlanSalvage describes the groups that have two faults without the servers that are given up, and finds them new holders.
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
			if d.Config.Format >= faultsFormat {
				d.Delta.SalvageGroups, d.claimedGroups[s.of.ID] = append(d.Delta.SalvageGroups, s.of.ID), struct{}{}
			}
		}
	}, err
}
