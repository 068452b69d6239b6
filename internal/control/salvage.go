package control

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// salvage gives up on servers, and makes the routes that can never have a quorum again serve what is left of them.
// It is the only decision that can lose an acknowledged write, so it changes nothing unless it is confirmed.
func (d *draft) salvage(order *api.Salvage) (*api.Salvaged, error) {
	var delta config.Delta
	for _, name := range order.Servers {
		switch s := d.config.ServerNamed(name); {
		case s == nil:
			return nil, fmt.Errorf("there is no server %q", name)
		case d.health[s.ID] != place.Down:
			return nil, fmt.Errorf("%s is up: name only servers that are gone for good", name)
		case !slices.Contains(delta.GiveUp, s.ID):
			delta.GiveUp, delta.Leave = append(delta.GiveUp, s.ID), append(delta.Leave, config.Leaving{Server: s.ID, At: d.now})
		}
	}
	kept := func(id config.ServerID) bool { return !slices.Contains(delta.GiveUp, id) }
	result := &api.Salvaged{Servers: append([]string{}, order.Servers...), Routes: []api.LostRoute{}, Done: order.Confirm}
	var items []*place.Item
	backups, err := d.backups()
	if err != nil {
		return nil, err
	}
	layout := d.routeLayout()
	for r := range d.config.Routes() {
		if serves(d.config, r, kept) {
			continue
		}
		lost := d.writeOff(r, kept, &delta)
		p := d.routeItem(r, 0)
		p.Owners = r.Last().Owners
		if lost.Everything {
			lost.RestoredFrom = d.restore(layout, p, backups[r.ID])
		}
		for slot, id := range p.Owners {
			if d.health[id] == place.Down && (!kept(id) || d.leaving(id)) {
				to := layout.Emptiest(p, slot)
				if to == 0 {
					return nil, fmt.Errorf("too few servers are up for bucket %q: add some, or start the lost ones with empty disks and name none", lost.Bucket)
				}
				layout.Assign(p, slot, to)
			}
		}
		items, result.Routes = append(items, p), append(result.Routes, lost)
	}
	groups := d.newGroupDraft().newSlotMover()
	salvaged, err := groups.planSalvage(delta.GiveUp)
	if err != nil {
		return nil, err
	}
	result.Groups = groups.describeSalvage(salvaged)
	if !order.Confirm {
		return result, nil
	}
	for _, s := range salvaged {
		d.moveGroup(s.group, s.holders)
		for _, id := range s.lost {
			d.giveUp(s.group, id)
		}
		if d.config.Format >= faultsFormat {
			d.delta.SalvageGroups, d.claimedGroups[s.ID] = append(d.delta.SalvageGroups, s.ID), struct{}{}
		}
	}
	d.delta.GiveUp, d.delta.Leave, d.delta.WriteOff = delta.GiveUp, delta.Leave, delta.WriteOff
	for _, p := range items {
		r := p.Route
		d.claimed[r.ID] = struct{}{}
		d.unplan(r, r.Planned)
		d.delta.Fix = append(d.delta.Fix, config.Fix{Route: r.ID, Start: d.now, Owners: p.Owners})
		d.open(r, r.Last().Num+1)
	}
	return result, nil
}

// writeOff adds the windows that can never have a quorum, and describes the worst of them. It goes back to the last
// window that all three owners pulled, because the survivor of a later one may not have the older records.
func (d *draft) writeOff(r *config.Route, kept func(config.ServerID) bool, delta *config.Delta) api.LostRoute {
	lost := api.LostRoute{Bucket: d.config.Bucket(r.Span.Bucket).Name, From: r.Span.From, To: r.Span.To, Bytes: int64(d.term.loads.of(r).Bytes)}
	for n := r.AllPulled; n <= r.Last().Num; n++ {
		w := r.Window(n)
		voters := votersOf(d.config, w.Owners[:], kept)
		if w.Votes(voters) >= w.Quorum() {
			continue
		}
		delta.WriteOff = append(delta.WriteOff, config.WriteOff{Route: r.ID, Window: n})
		switch i := slices.IndexFunc(voters, func(v config.Voter) bool { return w.Counts(v.Server, v.Since) }); {
		case lost.Since.IsZero():
			lost.Since = w.Start.Std()
			if i >= 0 {
				lost.Survivor = d.config.Server(voters[i].Server).Name
			}
		case i < 0:
			lost.Survivor = ""
		}
		lost.Everything = lost.Everything || n == r.AllPulled && w.Votes(voters) == 0
	}
	return lost
}

// salvagedGroup is a group that must complete on more than one fault.
type salvagedGroup struct {
	group
	lost    []config.ServerID // the members to give up
	holders config.Owners     // without them
}

// planSalvage returns the groups that have two faults, or would have if the named servers were given up.
// The controller gives up on those in the other groups by itself.
func (m *slotMover) planSalvage(named []config.ServerID) (salvaged []salvagedGroup, err error) {
	for _, g := range m.groups {
		lost := slices.DeleteFunc(m.unheard(g), func(id config.ServerID) bool { return !slices.Contains(named, id) })
		faulty := func(id config.ServerID) bool {
			return slices.Contains(lost, id) || slices.Contains(g.GivenUp, id) || g.isWiped(id)
		}
		if countFunc(g.Members(), faulty) < 2 || len(lost) == 0 && (!m.isBlocked(g) || m.config.Format < faultsFormat) {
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
					m.config.Server(id).Name, g.ID)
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
		lost, faulty := api.LostGroup{Group: s.ID, Bytes: s.bytes, Survivors: []string{}}, slices.Concat(s.lost, s.GivenUp, s.wipedBut(0))
		for _, id := range s.Members() {
			if !slices.Contains(faulty, id) {
				lost.Survivors = append(lost.Survivors, m.config.Server(id).Name)
			}
		}
		described = append(described, lost)
	}
	return described
}
