package config

import (
	"cmp"
	"errors"
	"iter"
	"math/bits"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// This file has what a group needs once it is wide: it then has a slot for each shard of its code.
// Slot i holds shard i, and the first three slots also hold the copies of blobs that are not coded.

// Slots is a set of a group's slots.
type Slots uint32

// CopySlots are those that hold copies.
const CopySlots Slots = 1<<Copies - 1

// Has reports whether a slot is in the set.
func (s Slots) Has(slot int) bool { return s>>slot&1 == 1 }

// HasCopy reports whether one of the slots holds copies.
func (s Slots) HasCopy() bool { return s&CopySlots != 0 }

// Count returns how many slots there are.
func (s Slots) Count() int { return bits.OnesCount32(uint32(s)) }

// All yields the slots in order.
func (s Slots) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint32(s); rest != 0 && yield(bits.TrailingZeros32(rest)); {
			rest &= rest - 1
		}
	}
}

// SlotHolder says that a server held a slot.
type SlotHolder struct {
	Slot   int
	Server ServerID
}

// IsWide reports whether the group's blobs can be coded.
func (g *Group) IsWide() bool { return !g.Code.IsZero() }

// CopyHolders returns the holders of the first three slots, which are three different servers.
func (g *Group) CopyHolders() Owners { return Owners(g.Holders[:Copies]) }

// Row returns the holders of three slots in a run, which span the zones. The last row may end in zeros.
func (g *Group) Row(row int) (holders Owners) {
	copy(holders[:], g.Holders[row*Copies:])
	return holders
}

// Servers returns the holders in order of slot, each of them once.
func (g *Group) Servers() []ServerID {
	servers := make([]ServerID, 0, len(g.Holders)+len(g.Former))
	for _, id := range g.Holders {
		if !slices.Contains(servers, id) {
			servers = append(servers, id)
		}
	}
	return servers
}

// SlotsOf returns a server's slots in the latest epoch. It has several only if the group has too few servers to choose from.
func (g *Group) SlotsOf(id ServerID) (slots Slots) {
	for slot, holder := range g.Holders {
		if holder == id {
			slots |= 1 << slot
		}
	}
	return slots
}

// SlotsHeld returns the slots that a server has had in any epoch from the Complete one to the latest.
// It must keep the pieces that they call for (rule B9b). A group of copies does not record which slot a former holder had.
func (g *Group) SlotsHeld(id ServerID) Slots {
	if !g.IsWide() && slices.Contains(g.Former, id) {
		return CopySlots
	}
	slots := g.SlotsOf(id)
	for _, past := range g.Past {
		if past.Server == id {
			slots |= 1 << past.Slot
		}
	}
	return slots
}

// Survives reports whether the other members are sure to have every blob, without these ones (rules B7 and D3).
//
// Two holders of copies acknowledged each blob under one epoch, and a coded blob had all its shards under one epoch.
// A slot has one holder in each epoch. So a wide group can do without all who have held one of the slots for copies, and M slots in all.
func (g *Group) Survives(lost []ServerID) bool {
	if len(lost) <= 1 || !g.IsWide() {
		return len(lost) <= 1
	}
	var slots Slots
	for _, id := range lost {
		slots |= g.SlotsHeld(id)
	}
	return (slots&CopySlots).Count() <= 1 && slots.Count() <= g.Code.M
}

// ShardsInOneZone returns the most slots of a group that the loss of a zone would take. It is zero if the cluster has only one zone.
func (c *Config) ShardsInOneZone(holders []ServerID) int {
	return c.mostInOnePlace(holders, (*Server).ZoneKey)
}

// mostInOnePlace counts the slots in the place that has most. It is zero if the cluster has no other place.
func (c *Config) mostInOnePlace(holders []ServerID, placeOf func(*Server) string) (most int) {
	places := make([]string, 0, MaxSlots)
	for _, id := range holders {
		place, n := placeOf(c.Server(id)), 1
		for _, other := range places {
			if place == other {
				n++
			}
		}
		places, most = append(places, place), max(most, n)
	}
	elsewhere := func(s *Server) bool { return s.Leaves == 0 && placeOf(s) != places[0] }
	if most == len(holders) && !slices.ContainsFunc(c.servers, elsewhere) {
		return 0
	}
	return most
}

// Codes reports whether blobs of a group may begin to be coded. They may not while shards would be less safe than copies:
// while a server has several slots, or a zone or a host more than the code can spare. What is coded already stays so.
func (c *Config) Codes(g *Group) bool {
	return g.IsWide() && c.Settings.Code != NoCode && len(g.Servers()) == len(g.Holders) &&
		max(c.ShardsInOneZone(g.Holders), c.mostInOnePlace(g.Holders, (*Server).Host)) <= g.Code.M
}

// CanSpare reports whether the group would survive one more fault while these servers are stopped, given the slots of each.
// That fault may be of the member with the most slots.
func (g *Group) CanSpare(servers []ServerID, slotsOf func(ServerID) Slots) bool {
	var slots Slots
	for _, id := range servers {
		slots |= slotsOf(id)
	}
	return (slots&CopySlots).Count() <= 1 &&
		(!g.IsWide() || !slices.ContainsFunc(g.Members(), func(id ServerID) bool { return (slots | slotsOf(id)).Count() > g.Code.M }))
}

// Widening gives a group of copies a code, and holders for the slots after the third.
type Widening struct {
	Group   record.GroupID
	Code    Code
	Holders []ServerID
}

// widenGroup begins an epoch. A group that is not complete may have former holders, whose slots are not known.
func (e *editor) widenGroup(w Widening) error {
	return e.editGroup(w.Group, func(g *Group) error {
		if g.IsWide() || w.Code.IsZero() || !g.IsComplete() {
			return errors.New("only a complete group of copies can widen, and it needs a code")
		}
		g.Epoch, g.Code, g.Holders = Epoch(e.Version), w.Code, slices.Concat(g.Holders, w.Holders)
		return nil
	})
}

// notePast returns Past as it is once a slot has changed hands.
func (g *Group) notePast(slot int, from, to ServerID) []SlotHolder {
	if !g.IsWide() {
		return nil
	}
	past := slices.DeleteFunc(slices.Clone(g.Past), func(p SlotHolder) bool { return p == SlotHolder{slot, to} })
	return append(past, SlotHolder{slot, from})
}

// checkHandover passes zeros where the group has no slots.
func (c *Config) checkHandover(h GroupHandover) error {
	g := c.Group(h.Group)
	if g == nil || h.Row < 0 || h.Row >= g.Code.Rows() {
		return errors.New("no such group or row")
	}
	return each([]Owners{h.From, h.To}, func(row Owners) error {
		for i, holder := range g.Row(h.Row) {
			if holder == 0 && row[i] != 0 || holder != 0 && (c.Server(row[i]) == nil || slices.Contains(row[:i], row[i])) {
				return errors.New("each slot of a row needs a server of its own")
			}
		}
		return nil
	})
}

func (c *Config) checkSlots(g *Group) error {
	if len(g.Holders) != g.Code.Width() {
		return errors.New("it needs a slot for each copy, and for each shard")
	}
	if !g.IsWide() {
		return cmp.Or(c.checkOwners(g.CopyHolders()), require(len(g.Past) == 0, "only a wide group records past slots"))
	}
	return cmp.Or(
		g.Code.Check(), c.checkOwners(g.CopyHolders()),
		require(c.Format >= CodingFormat, "the holders of an older format would keep no shards"),
		require(!g.IsComplete() || len(g.Past) == 0, "a complete group has no past slots"),
		each(g.Holders, func(id ServerID) error {
			return require(g.SlotsOf(id).Count() <= g.Code.M, "a server has more slots than the code can spare")
		}),
		each(g.Past, func(p SlotHolder) error {
			return require(p.Slot >= 0 && p.Slot < len(g.Holders) && g.HasMember(p.Server), "no such slot or member")
		}),
		each(g.Former, func(id ServerID) error { return require(g.SlotsHeld(id) != 0, "a former holder had a slot") }))
}
