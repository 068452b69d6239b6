package groups

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// This file undoes rule D5 for a group whose holders had nothing, while some other server has a piece that a record names:
// the server was given up beside a fault that nobody saw, or it and the records were restored from backups.

// stranded has the groups that servers have reported since the last decisions, each with the code of its shards, if it has any.
type stranded struct {
	mu    sync.Mutex
	codes map[record.GroupID]config.Code
}

func (s *stranded) add(groups []wire.GroupCode) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range groups {
		if s.codes == nil {
			s.codes = map[record.GroupID]config.Code{}
		}
		s.codes[g.Group] = cmp.Or(s.codes[g.Group], g.Code)
	}
}

// take empties the set. Servers repeat the news in every report.
func (s *stranded) take() (codes map[record.GroupID]config.Code) {
	s.mu.Lock()
	defer s.mu.Unlock()
	codes, s.codes = s.codes, nil
	return codes
}

// reviveGroups makes those groups fit to take the pieces.
func (m *slotMover) reviveGroups() {
	codes := m.tracker.stranded.take()
	for _, id := range slices.Sorted(maps.Keys(codes)) {
		_, claimed := m.claimedGroups[id]
		switch g, code := m.Config.Group(id), codes[id]; {
		case claimed:
		case m.Config.GroupDeleted(id):
			m.revive(id, code)
		case g == nil:
		case g.Sealed:
			m.SetClosed(m.group(id), false)
			m.claimedGroups[id] = struct{}{}
		case !g.IsWide() && !code.IsZero() && m.isAtRest(m.group(id)):
			if holders := m.shardHolders(g.CopyHolders(), code); holders != nil {
				m.Delta.WidenGroups = append(m.Delta.WidenGroups, config.Widening{Group: id, Code: code, Holders: holders})
				m.claimedGroups[id] = struct{}{}
			}
		}
	}
}

// revive gives the copies to the holders of an open group, so it adds no set of servers that can lose data.
func (m *slotMover) revive(id record.GroupID, code config.Code) {
	open := slices.DeleteFunc(slices.Clone(m.groups), func(g Group) bool {
		return g.Closed || slices.ContainsFunc(g.Holders[:config.Copies], m.takesNothing)
	})
	if len(open) == 0 {
		return
	}
	copies := open[int(id)%len(open)].CopyHolders()
	revived := config.NewGroup{Revives: id, Holders: copies[:]}
	if !code.IsZero() {
		shards := m.shardHolders(copies, code)
		if shards == nil {
			return
		}
		revived.Code, revived.Holders = code, slices.Concat(copies[:], shards)
	}
	m.Delta.CreateGroups = append(m.Delta.CreateGroups, revived)
}

// shardHolders returns nil if too few servers are up.
func (m *slotMover) shardHolders(copies config.Owners, code config.Code) []config.ServerID {
	servers := slices.DeleteFunc(slices.Clone(m.sets.Servers), m.takesNothing)
	return m.sets.Widen(copies, code, servers, func(id config.ServerID) float64 { return -m.room(id) })
}

func (m *slotMover) takesNothing(id config.ServerID) bool {
	return m.Health[id] != place.Up || m.Leaving(id)
}
