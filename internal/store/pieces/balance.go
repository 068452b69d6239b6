package pieces

import (
	"cmp"
	"math"
	"slices"

	"baton.example/baton/internal/proto/record"
)

const (
	// evenWithin is the difference in fill between two disks that is not worth a move.
	evenWithin = 0.05
	// Disks that are nearly empty are evened out too, once one has worthSpreading and is twice as full as another.
	worthSpreading = 64 << 20
	// largestPiece is the most room that a piece takes.
	largestPiece = record.MaxBlobSize + pageSize
)

// taker is a disk that can take pieces now.
type taker struct {
	*volume
	used, room int64
	// willing is the room that it offers while other disks have some.
	willing int64
}

// fill returns how full the disk would be with so many more bytes.
func (t taker) fill(more int64) float64 {
	return float64(t.used+more) / float64(max(t.used+t.willing, 1))
}

func (s *Store) takers() (all []taker) {
	for i, d := range s.Disks() {
		if d.Err != nil || d.Stalled || d.Retiring {
			continue
		}
		t := taker{s.volumes[i], d.Used, d.Room, d.Room}
		if i == 0 && s.options.KeepFree != nil {
			t.willing = max(d.Room-s.keepFree.Load()-d.Capacity/20, -d.Used)
		}
		all = append(all, t)
	}
	return all
}

// firstHome returns the disk with the most room for each group, counting a new one. New groups are empty and come many
// at a time, so room alone would put them all on one disk. The caller holds mu.
func (s *Store) firstHome() *volume {
	groups := map[*volume]int64{}
	for _, g := range s.groups {
		if len(g.parts) > 0 {
			groups[g.home()]++
		}
	}
	// If no disk takes pieces, one that works says why. It may only be stalled.
	best := s.volumes[max(slices.IndexFunc(s.volumes, (*volume).staysInUse), 0)]
	most := int64(math.MinInt64)
	for _, t := range s.takers() {
		if share := t.willing / (groups[t.volume] + 1); share > most {
			best, most = t.volume, share
		}
	}
	return best
}

// roomiestBut returns nil if no other disk has so much room.
func (s *Store) roomiestBut(not *volume, need int64) (best *volume) {
	most := int64(math.MinInt64)
	for _, t := range s.takers() {
		// A disk that shares its file system can use more than its share.
		if t.volume != not && t.status().Room >= need && t.willing > most {
			best, most = t.volume, t.willing
		}
	}
	return best
}

// move is the order to take all that one disk has of a group to another.
type move struct {
	group    *group
	from, to *volume
}

// sizeOn returns about how much room the group's pieces take on a disk.
func (g *group) sizeOn(v *volume) int64 {
	row, _ := v.row(g.id)
	return row.Bytes + row.Pieces*pageSize
}

// nextMove returns the most pressing move, if any: off a disk that is retiring, then to gather a group on one disk,
// and then to even the disks out.
func (s *Store) nextMove() (move, bool) {
	takers := s.takers()
	s.mu.Lock()
	defer s.mu.Unlock()
	var groups []*group
	for _, id := range s.groupIDs(func(g *group) bool { return g.failure() == nil }) {
		if g := s.groups[id]; !slices.ContainsFunc(g.parts, part.isStuck) {
			groups = append(groups, g)
		}
	}
	for _, choose := range []func(*group, []taker) (move, bool){s.vacate, gather} {
		for _, g := range groups {
			if m, ok := choose(g, takers); ok {
				return m, true
			}
		}
	}
	return evenOut(groups, takers)
}

// vacate takes a part off a disk that is retiring, even if no other can take all of it.
func (s *Store) vacate(g *group, takers []taker) (move, bool) {
	for _, p := range g.parts {
		if p.staysInUse() || g.sizeOn(p.volume) == 0 && p.volume != g.home() {
			continue
		}
		to := bestHome(g, takers)
		if to == nil {
			to = s.roomiestBut(p.volume, min(g.sizeOn(p.volume), largestPiece))
		}
		return move{g, p.volume, to}, to != nil
	}
	return move{}, false
}

// gather brings a group onto one disk, so that it is lost with only that one.
func gather(g *group, takers []taker) (move, bool) {
	if len(g.parts) == 1 {
		return move{}, false
	}
	to := bestHome(g, takers)
	for _, p := range g.parts {
		// A part that has no pieces and is not the home is about to go.
		if to != nil && p.volume != to && (g.sizeOn(p.volume) > 0 || p.volume == g.home()) {
			return move{g, p.volume, to}, true
		}
	}
	return move{}, false
}

// bestHome returns the disk that would be least full with all of the group, or nil if it fits on none.
// What a disk has already speaks for it a little, and so does being the home, so that a move goes on after a restart.
func bestHome(g *group, takers []taker) (best *volume) {
	var size int64
	for _, p := range g.parts {
		size += g.sizeOn(p.volume)
	}
	least := math.Inf(1)
	for _, t := range takers {
		has := g.sizeOn(t.volume)
		cost := t.fill(size-has) - evenWithin*float64(has)/float64(max(size, 1))
		if t.volume == g.home() {
			cost -= evenWithin / 2
		}
		if (has == size || size-has+largestPiece <= t.room) && cost < least {
			best, least = t.volume, cost
		}
	}
	return best
}

// evenOut moves the group that does most to close the gap between a full disk and the emptiest.
// A move never opens half as wide a gap the other way, so no group goes back and forth.
func evenOut(groups []*group, takers []taker) (best move, found bool) {
	slices.SortStableFunc(takers, func(a, b taker) int { return cmp.Compare(b.fill(0), a.fill(0)) })
	for _, from := range takers {
		to := takers[len(takers)-1]
		gap := from.fill(0) - to.fill(0)
		if found || gap <= evenWithin && (from.used < worthSpreading || gap < from.fill(0)/2) {
			break
		}
		least := gap
		for _, g := range groups {
			size := g.sizeOn(from.volume)
			left := from.fill(-size) - to.fill(size)
			if len(g.parts) == 1 && size+largestPiece <= to.room && left >= -gap/2 && math.Abs(left) < least {
				best, found, least = move{g, from.volume, to.volume}, true, math.Abs(left)
			}
		}
	}
	return best, found
}
