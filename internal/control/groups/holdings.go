package groups

import (
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

type groupSet map[record.GroupID]struct{}

// Holding is what one member last reported of a group.
type Holding struct {
	server config.ServerID
	boot   config.Version
	wire.GroupProgress
	progressed time.Duration // when it last gained a piece, or began to miss one
	emptied    time.Duration // since when it has shown no piece, if it shows none
	filled     time.Duration // since when it has shown some, if it does
	heard      time.Duration
}

// holdings has what the groups' members have reported in this term.
type holdings struct {
	mu      sync.Mutex
	byGroup map[record.GroupID][]Holding // a slice is replaced, never changed
	news    groupSet
}

// add records a report. Reports may come in any order. c is no older than the reporter's config.
func (h *holdings) add(c *config.Config, from wire.Sender, reported []wire.GroupProgress, now time.Duration) {
	if c.Server(from.Server).Boot != from.Boot {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, news := range reported {
		g := c.Group(news.Group)
		if g == nil || !g.HasMember(from.Server) {
			continue
		}
		overtaken := func(old Holding) bool {
			return old.server == from.Server && old.boot == from.Boot && old.Serial > news.Serial
		}
		if slices.ContainsFunc(h.byGroup[g.ID], overtaken) {
			continue // its counts would stay until the group next changed
		}
		var kept []Holding
		progressed, emptied, filled := now, now, now
		for _, old := range h.byGroup[g.ID] {
			if old.server == from.Server {
				news.Finished = max(news.Finished, old.Finished)
				if !news.Whole { // a loss stands until its server is whole again
					news.Lost = max(news.Lost, old.Lost)
				}
				if old.Missing > 0 && news.Pieces <= old.Pieces {
					progressed = old.progressed
				}
				if old.Pieces == 0 {
					emptied = old.emptied
				} else {
					filled = old.filled
				}
			} else if g.HasMember(old.server) {
				kept = append(kept, old)
			}
		}
		h.byGroup[g.ID] = append(kept, Holding{from.Server, from.Boot, news, progressed, emptied, filled, now})
		h.news[g.ID] = struct{}{}
	}
}

// collect moves the groups with news into a set.
func (h *holdings) collect(into groupSet) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.Copy(into, h.news)
	clear(h.news)
}

// forgetDeleted drops the reports on groups that are gone.
func (h *holdings) forgetDeleted(c *config.Config) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.byGroup, func(id record.GroupID, _ []Holding) bool { return c.GroupDeleted(id) })
}

// Group is a group with what its members have reported.
type Group struct {
	*config.Group
	holdings []Holding
	// CopyBytes is the most that any member has in copies, and ShardBytes the most that it has in shards for one slot.
	CopyBytes, ShardBytes int64
	Bytes                 int64 // their sum, which is what a new holder of one of the first three slots must fetch
}

func (h *holdings) of(g *config.Group) Group {
	h.mu.Lock()
	defer h.mu.Unlock()
	seen := Group{Group: g, holdings: h.byGroup[g.ID]}
	for _, r := range seen.holdings {
		if g.HasMember(r.server) {
			seen.CopyBytes = max(seen.CopyBytes, r.Bytes-r.ShardBytes)
			seen.ShardBytes = max(seen.ShardBytes, r.ShardBytes/int64(g.SlotsHeld(r.server).Count()))
		}
	}
	seen.Bytes = seen.CopyBytes + seen.ShardBytes
	return seen
}

// all returns the config's groups in order of id.
func (h *holdings) all(c *config.Config) []Group {
	var groups []Group
	for g := range c.Groups() {
		groups = append(groups, h.of(g))
	}
	return groups
}

// On returns a member's report, which is zero if there has been none.
func (g Group) On(id config.ServerID) Holding {
	for _, r := range g.holdings {
		if r.server == id {
			return r
		}
	}
	return Holding{}
}

// isEmpty reports whether every holder has said that it has nothing of the group. After a lost disk that proves nothing (rule D2).
func (g Group) isEmpty() bool {
	return len(g.wipedBut(0)) == 0 && !slices.ContainsFunc(g.Holders, func(id config.ServerID) bool {
		r := g.On(id)
		return r.Group == 0 || r.Pieces+r.Missing > 0
	})
}
