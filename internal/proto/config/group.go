package config

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// Copies is how many whole copies a blob has. They are in the first slots of its group.
const Copies = 3

// Epoch names a period in which no slot of a group changed hands and no holder booted. It is the version that began the period.
type Epoch Version

// Group is a list of slots, each given to a server, in which blobs live. It has nothing to do with routes.
//
//	Complete <= Epoch
//	GivenUp is part of Former, and they, Past, Wiped and Waived are zero if Complete == Epoch
type Group struct {
	ID record.GroupID
	// Epoch is the latest, and Holders has the server of each slot in it. In a wide group a server may have several.
	Epoch   Epoch
	Holders []ServerID
	// Complete is the last epoch in which every holder had compared with every member, and had all its pieces.
	Complete Epoch
	// Former are the other servers that have held a slot since the start of the Complete epoch. They may have the only pieces.
	Former []ServerID `msg:",omitempty"`
	// GivenUp are the members that comparisons do without.
	GivenUp []ServerID `msg:",omitempty"`
	// Wiped are the members that have failed the disk check, or lost the group's disk, since the Complete epoch began,
	// and have not made that good.
	Wiped []ServerID `msg:",omitempty"`
	// Waived says that an operator lets the group complete on the faults that it has. Any further fault clears it.
	Waived bool `msg:",omitempty"`
	// Salvaged is set for good with Waived, and when the group is revived. A disk that comes back may then have the only piece of a blob (rule D4).
	Salvaged bool `msg:",omitempty"`
	// Closed says that writers should choose another group. No holder checks it.
	Closed bool `msg:",omitempty"`
	// Sealed says that the holders refuse new copies, so that a closed group can be deleted. It changes only with the epoch.
	Sealed bool `msg:",omitempty"`
	// Code is zero until the group widens, and never changes after that.
	Code Code `msg:",omitzero"`
	// Past has the slots of a wide group that members have held since the start of the Complete epoch, and hold no more.
	Past []SlotHolder `msg:",omitempty"`
	// Unheard are the last members that were given up unasked in epochs that completed, from RevivalFormat on.
	Unheard []ServerID `msg:",omitempty"`
}

// Members returns the holders, and then the former holders, each of them once.
func (g *Group) Members() []ServerID { return append(g.Servers(), g.Former...) }

// HasHolder reports whether a server has a slot in the latest epoch.
func (g *Group) HasHolder(id ServerID) bool { return slices.Contains(g.Holders, id) }

// HasMember reports whether a server must keep its pieces of the group.
func (g *Group) HasMember(id ServerID) bool { return g.HasHolder(id) || slices.Contains(g.Former, id) }

// IsComplete reports whether the latest epoch is.
func (g *Group) IsComplete() bool { return g.Complete == g.Epoch }

// Faults returns the members that are given up or wiped (rule D3). Survives says whether they are too many.
func (g *Group) Faults() []ServerID {
	return slices.DeleteFunc(g.Members(), func(id ServerID) bool {
		return !slices.Contains(g.GivenUp, id) && !slices.Contains(g.Wiped, id)
	})
}

// groupState is the groups' part of a Config.
type groupState struct {
	LastGroup record.GroupID // every id up to this one has been given out
	OpenEra   record.Era     // the first era that has not been closed
	groups    groupTable     `msg:"Groups"`
}

type groupTable struct {
	table[record.GroupID, Group, *Group]
}

func (g *Group) tableKey() record.GroupID { return g.ID }

// Group returns nil for a group that is unknown or deleted.
func (c *Config) Group(id record.GroupID) *Group { return c.groups.Get(id) }

// Groups yields the groups in order of id.
func (c *Config) Groups() iter.Seq[*Group] { return c.groups.From(0) }

// Awaits reports whether a server may have the last piece of a group's blob, though it is no member: the group did without it,
// and no operator has drained or salvaged it since. No blob of the group is called lost until it has answered (rule D6).
func (c *Config) Awaits(group record.GroupID, id ServerID) bool {
	g := c.Group(group)
	return g != nil && slices.Contains(g.Unheard, id) && c.Server(id).Leaves == 0
}

// IsMember reports whether any group needs the server. It looks at them all.
func (c *Config) IsMember(id ServerID) bool {
	for g := range c.Groups() {
		if g.HasMember(id) {
			return true
		}
	}
	return false
}

// Era returns the era of a blob that is made under this config.
func (c *Config) Era() record.Era { return record.Era(c.Version) }

// NewGroup creates an empty group, whose first epoch is complete from the start.
type NewGroup struct {
	Holders []ServerID
	Code    Code `msg:",omitzero"`
	// Revives, from RevivalFormat on, is the id of a deleted group of which some server has a live piece. The group takes it again.
	Revives record.GroupID `msg:",omitempty"`
}

// SlotMove gives a slot to another server, which begins an epoch.
type SlotMove struct {
	Group record.GroupID
	Slot  int
	To    ServerID
}

// GroupEpoch names an epoch of a group.
type GroupEpoch struct {
	Group record.GroupID
	Epoch Epoch
}

// GroupMember names a member of a group.
type GroupMember struct {
	Group  record.GroupID
	Server ServerID
}

// GroupClosing closes a group to new blobs, or opens it again.
type GroupClosing struct {
	Group  record.GroupID
	Closed bool
}

func (e *editor) createGroup(n NewGroup) error {
	g := &Group{Epoch: Epoch(e.Version), Complete: Epoch(e.Version), Holders: n.Holders, Code: n.Code}
	switch {
	case n.Revives == 0:
		e.LastGroup++
		g.ID = e.LastGroup
	case e.Format >= RevivalFormat && e.GroupDeleted(n.Revives):
		g.ID, g.Closed, g.Salvaged = n.Revives, true, true
	default:
		return errors.New("only a deleted group can be revived, and not in an older format")
	}
	e.groups.edit(e.Config).Set(g.ID, g)
	return e.checkGroup(g)
}

func (e *editor) editGroup(id record.GroupID, edit func(*Group) error) error {
	old := e.Group(id)
	if old == nil {
		return errors.New("no such group")
	}
	g := *old
	e.groups.edit(e.Config).Set(id, &g)
	if err := edit(&g); err != nil {
		return err
	}
	return e.checkGroup(&g)
}

func without(ids []ServerID, id ServerID) []ServerID {
	return slices.DeleteFunc(slices.Clone(ids), func(other ServerID) bool { return other == id })
}

func (e *editor) moveSlot(m SlotMove) error {
	return e.editGroup(m.Group, func(g *Group) error {
		if m.Slot < 0 || m.Slot >= len(g.Holders) || g.Holders[m.Slot] == m.To {
			return errors.New("no such slot, or the server has it already")
		}
		from := g.Holders[m.Slot]
		g.Epoch, g.Holders = Epoch(e.Version), slices.Clone(g.Holders)
		g.Holders[m.Slot] = m.To
		g.Former, g.GivenUp = without(g.Former, m.To), without(g.GivenUp, m.To)
		g.Past = g.notePast(m.Slot, from, m.To)
		if !g.HasHolder(from) {
			g.Former = append(g.Former, from)
		}
		return nil
	})
}

// loseDisk begins an epoch, in which a member can start the group again on another disk.
func (e *editor) loseDisk(m GroupMember) error {
	return e.editGroup(m.Group, func(g *Group) error {
		g.Epoch, g.Wiped, g.Waived = Epoch(e.Version), append(without(g.Wiped, m.Server), m.Server), false
		return nil
	})
}

// healMember stops counting a member's lost disk. It begins an epoch, in which the holders compare with what has come back.
func (e *editor) healMember(m GroupMember) error {
	return e.editGroup(m.Group, func(g *Group) error {
		g.Epoch, g.Wiped = Epoch(e.Version), without(g.Wiped, m.Server)
		return nil
	})
}

// recallMember undoes giveUpMember. It begins an epoch, in which the holders compare with that member again.
func (e *editor) recallMember(m GroupMember) error {
	return e.editGroup(m.Group, func(g *Group) error {
		g.Epoch, g.GivenUp = Epoch(e.Version), without(g.GivenUp, m.Server)
		return nil
	})
}

// salvageGroup lets a group complete on the faults that it has now. It also unseals it: the group can no longer be deleted,
// and its holders must take the pieces of a disk that returns.
func (e *editor) salvageGroup(id record.GroupID) error {
	return e.editGroup(id, func(g *Group) error {
		if g.IsComplete() {
			return errors.New("a complete group has no faults")
		}
		g.Waived, g.Salvaged = true, true
		e.unseal(g)
		return nil
	})
}

// renewGroup begins an epoch with the same holders.
func (e *editor) renewGroup(id record.GroupID) error {
	return e.editGroup(id, func(g *Group) error {
		g.Epoch = Epoch(e.Version)
		return nil
	})
}

// giveUpMember lets comparisons do without a former holder, which begins an epoch.
func (e *editor) giveUpMember(m GroupMember) error {
	return e.editGroup(m.Group, func(g *Group) error {
		g.Epoch, g.GivenUp, g.Waived = Epoch(e.Version), append(without(g.GivenUp, m.Server), m.Server), false
		return nil
	})
}

// renewGroupsOf follows a server's boot.
func (e *editor) renewGroupsOf(server ServerID, intact bool) error {
	var affected []record.GroupID
	for g := range e.Groups() {
		if g.HasHolder(server) || !intact && g.HasMember(server) {
			affected = append(affected, g.ID)
		}
	}
	return each(affected, func(id record.GroupID) error {
		if intact {
			return e.renewGroup(id)
		}
		return e.loseDisk(GroupMember{id, server})
	})
}

func (e *editor) completeGroup(c GroupEpoch) error {
	return e.editGroup(c.Group, func(g *Group) error {
		if e.Format >= RevivalFormat {
			g.Unheard = slices.DeleteFunc(slices.Concat(g.Unheard, g.GivenUp), func(id ServerID) bool { return g.HasHolder(id) || e.Server(id).Leaves != 0 })
			g.Unheard = g.Unheard[max(len(g.Unheard)-MaxSlots, 0):]
		}
		g.Complete, g.Former, g.GivenUp, g.Wiped, g.Waived = c.Epoch, nil, nil, nil, false
		g.Past = nil
		return require(c.Epoch == g.Epoch, "only the latest epoch can complete")
	})
}

func (e *editor) closeGroup(c GroupClosing) error {
	return e.editGroup(c.Group, func(g *Group) error {
		g.Closed = c.Closed
		if !g.Closed {
			e.unseal(g)
		}
		return nil
	})
}

func (e *editor) unseal(g *Group) {
	if g.Sealed {
		g.Epoch, g.Sealed = Epoch(e.Version), false
	}
}

// closeEras closes every era below open. Zero changes nothing.
func (e *editor) closeEras(open record.Era) error {
	e.OpenEra = max(e.OpenEra, open)
	return require(open <= e.Era(), "an era that has not begun cannot be closed")
}

func (c *Config) checkGroup(g *Group) error {
	members := g.Members()
	for i, id := range members {
		if c.Server(id) == nil || slices.Contains(members[:i], id) {
			return errors.New("its members must be distinct servers")
		}
	}
	return cmp.Or(
		require(g.ID != 0 && g.ID <= min(c.LastGroup, record.MaxGroupID), "its id was not given out"),
		c.checkSlots(g),
		require(g.Complete <= g.Epoch && Version(g.Epoch) <= c.Version, "its epochs are out of order"),
		require(!g.IsComplete() || len(g.Former) == 0, "a complete group has no former holders"),
		each(g.GivenUp, func(id ServerID) error {
			return require(slices.Contains(g.Former, id), "only a former holder is given up")
		}))
}
