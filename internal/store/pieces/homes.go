package pieces

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// LostGroups returns the groups that had a part on a disk that has failed, or that Open found missing or rolled back,
// in order. Until Rehome, every call for one of them fails with ErrDiskFailed, but for reads of what is left. It does not block.
//
// A group that was wholly on a disk that Open did not find is simply not held.
func (s *Store) LostGroups() []record.GroupID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groupIDs(func(g *group) bool { return g.failure() != nil })
}

// MissingParts returns, for each part of a lost group that Open did not find or whose disk has failed since,
// a mark that the Shelf of its disk continues. It does not block.
func (s *Store) MissingParts(id record.GroupID) []record.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.groups[id]
	if g == nil {
		return nil
	}
	marks := slices.Clone(g.awaited)
	for _, p := range g.parts {
		p.mu.Lock()
		if p.err != nil {
			marks = append(marks, p.markLocked())
		}
		p.mu.Unlock()
	}
	return marks
}

// Rehome lets a lost group start again with what is left of it, and no value. The caller must first have a new epoch for the
// group, or the disks that are left would answer for what the failed one acknowledged. It does not block.
func (s *Store) Rehome(id record.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lost := s.groups[id]
	if lost.failure() == nil {
		return
	}
	delete(s.groups, id)
	// A task that still has the lost group must change nothing, so this is another.
	g := &group{id: id, version: lost.version}
	g.parts = s.reorder(nil, slices.DeleteFunc(slices.Clone(lost.parts), func(p part) bool { return p.failure() != nil }))
	if len(g.parts) > 0 {
		s.groups[id] = g
		s.record(g, true)
	}
}

func (s *Store) reportLoss(failed *volume) {
	s.mu.Lock()
	groups, open := s.groupIDs(func(g *group) bool { return g.parts.on(failed) }), s.open
	s.mu.Unlock()
	if open && s.options.OnLoss != nil {
		s.options.OnLoss(groups)
	}
}

// groupOrNew needs mu.
func (s *Store) groupOrNew(id record.GroupID) *group {
	if s.groups[id] == nil {
		s.groups[id] = &group{id: id, parts: parts{{volume: s.firstHome()}}}
	}
	return s.groups[id]
}

// findGroups learns where the groups are. It reads no piece.
func (s *Store) findGroups() {
	found := map[record.GroupID][]*volume{}
	for _, v := range s.volumes {
		for _, id := range v.groupIDs() {
			found[id] = append(found[id], v)
		}
	}
	tidied := newTicket(s.options.Runtime)
	s.mu.Lock()
	for _, id := range slices.Sorted(maps.Keys(found)) {
		s.groups[id] = s.assemble(id, found[id], tidied)
	}
	s.open = true
	s.mu.Unlock()
	tidied.finish(nil)
	// A disk that fails now says so itself. One that has no room must not keep the server from starting.
	tidied.done.Wait(s.options.Runtime, stalledTicks*tick)
}

// assemble puts a group together from the disks that have something of it, and drops the empty parts that it does not need.
func (s *Store) assemble(id record.GroupID, disks []*volume, tidied *Ticket) *group {
	newest := slices.MaxFunc(disks, func(a, b *volume) int {
		x, _ := a.row(id)
		y, _ := b.row(id)
		return cmp.Or(cmp.Compare(x.Layout.Version, y.Layout.Version), cmp.Compare(x.Bytes, y.Bytes), cmp.Compare(len(x.Value), len(y.Value)))
	})
	row, _ := newest.row(id)
	g := &group{id: id, value: row.Value, version: row.Layout.Version}
	g.parts, g.awaited = row.Layout.resolve(id, newest, disks)
	if len(g.awaited) > 0 {
		g.missing = fmt.Errorf("%w: a part of the group was on a disk that is missing, or has gone back", ErrDiskFailed)
	}

	// A disk that the layout does not name has come back after a failure, or was joining or leaving at a crash.
	var returned parts
	for _, v := range disks {
		switch own, _ := v.row(id); {
		case g.parts.on(v):
		case own.isEmpty() && g.missing == nil:
			v.submitUnder(tidied, &change{op: op{Kind: opDropGroup, ID: firstID(id)}})
		default:
			returned = append(returned, part{volume: v})
		}
	}
	// It may have the last copy of a piece, which everyone who follows the group has yet to see.
	if len(returned) > 0 {
		g.parts = s.reorder(nil, append(returned, g.parts...))
	}
	// A crash may have left the layout on only some of the parts, and all must name the home before it takes a piece.
	if len(g.parts) > 1 && g.missing == nil {
		s.recordUnder(tidied, g, true)
	}
	return g
}

func (g groupRow) isEmpty() bool { return g.Pieces == 0 && g.Lost == 0 }

// resolve finds the parts of a layout that was stored on own.
func (l layout) resolve(id record.GroupID, own *volume, disks []*volume) (found parts, missing []record.Position) {
	switch len(l.Parts) {
	case 0:
		return parts{{volume: own}}, nil
	case 1:
		return parts{{own, l.Parts[0].Mask}}, nil
	}
	for _, p := range l.Parts {
		i := slices.IndexFunc(disks, func(v *volume) bool { return !found.on(v) && v.continues(id, p.Reached) })
		if i < 0 {
			missing = append(missing, p.Reached)
			continue
		}
		found = append(found, part{disks[i], p.Mask})
	}
	return found, missing
}
