package core

import (
	"maps"
	"slices"
	"sync"

	"baton.example/baton/internal/proto/config"
)

// keptElectorates bounds the history. What came before it counts as unknown.
const keptElectorates = 256

// Electorates is the history of the config's Voters, with their zones and hosts. A server that is cut off counts "most servers"
// among the Voters of whichever config it has, so today's Voters do not tell whether it goes on taking access keys.
// Every member keeps the history, so it outlives terms.
type Electorates struct {
	mu     sync.Mutex
	latest config.Version
	kept   []electorate // oldest first
}

// An electorate holds from a version until the next electorate does.
type electorate struct {
	from   config.Version
	voters []*config.Server
}

// Observe takes each config that the member reads, before any request sees that config.
func (e *Electorates) Observe(c *config.Config) {
	voters := c.Voters()
	e.mu.Lock()
	defer e.mu.Unlock()
	if c.Version != e.latest+1 {
		e.kept = nil // a snapshot hides the versions before it
	}
	e.latest = c.Version
	if n := len(e.kept); n > 0 && slices.EqualFunc(e.kept[n-1].voters, voters, weighsTheSame) {
		return
	}
	if len(e.kept) == keptElectorates {
		e.kept = slices.Delete(e.kept, 0, 1)
	}
	e.kept = append(e.kept, electorate{c.Version, voters})
}

func weighsTheSame(a, b *config.Server) bool {
	return a == b || a.ID == b.ID && a.ZoneKey() == b.ZoneKey() && a.Host() == b.Host()
}

// MayBeMost returns those of the servers that are away which may take themselves for most servers, in order of id.
// away has a version that each is known to have had, or 0. A server that has had a later electorate lends no weight to an earlier one,
// since whoever asks it catches up. A lone server takes no keys, and any two may be most of an electorate that is unknown.
func (e *Electorates) MayBeMost(away map[config.ServerID]config.Version) []config.ServerID {
	e.mu.Lock()
	defer e.mu.Unlock()
	leftBehind := maps.Clone(away)
	isLeftBehind := func(s *config.Server) bool { _, ok := leftBehind[s.ID]; return ok }
	for _, at := range slices.Backward(e.kept) {
		if config.Weigh(at.voters, isLeftBehind) > 0 {
			break
		}
		maps.DeleteFunc(leftBehind, func(_ config.ServerID, had config.Version) bool { return max(had, 1) >= at.from })
	}
	if len(leftBehind) < 2 {
		return nil
	}
	return slices.Sorted(maps.Keys(leftBehind))
}
