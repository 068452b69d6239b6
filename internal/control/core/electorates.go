package core

import (
	"maps"
	"slices"
	"sync"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

// keptElectorates bounds the history. What came before it counts as unknown.
const keptElectorates = 256

// lapsingFormat is spoken by every program that refuses keys once it hears neither the controller nor most servers.
const lapsingFormat format.Level = 4

// Electorates is the history of the config's Voters, with their zones and addresses. A server that is cut off counts "most servers"
// among the Voters of whichever config it has, so today's Voters do not tell whether it goes on taking access keys.
// Every member keeps the history, so it outlives terms.
type Electorates struct {
	mu     sync.Mutex
	latest *config.Config // nil until one is observed
	kept   []electorate   // oldest first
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
	if e.latest != nil && c.Version != e.latest.Version+1 {
		e.kept = nil // a snapshot hides the versions before it
	}
	e.latest = c
	if n := len(e.kept); n > 0 && slices.EqualFunc(e.kept[n-1].voters, voters, weighsTheSame) {
		return
	}
	if len(e.kept) == keptElectorates {
		e.kept = slices.Delete(e.kept, 0, 1)
	}
	e.kept = append(e.kept, electorate{c.Version, voters})
}

func weighsTheSame(a, b *config.Server) bool {
	return a == b || a.ID == b.ID && a.ZoneKey() == b.ZoneKey() && a.Address == b.Address
}

// MayBeMost returns those of the servers that are away which may take themselves for most servers, in order of id.
// away has a version that each is known to have had, or 0. A server that has had a later electorate lends no weight to an earlier one,
// since whoever asks it catches up. A lone server takes no keys, and any two may be most of an electorate that is unknown.
// A process whose name was taken at another address may run on behind the same cut, and lends its weight to those that are away.
func (e *Electorates) MayBeMost(away map[config.ServerID]config.Version) []config.ServerID {
	e.mu.Lock()
	defer e.mu.Unlock()
	ids := slices.Sorted(maps.Keys(away))
	anyTwoWillDo := slices.ContainsFunc(ids, e.neverLapses)
	leftBehind, anyDisplaced := maps.Clone(away), false
	mayVote := func(s *config.Server) bool { _, ok := leftBehind[s.ID]; return ok || e.isDisplaced(s) }
	for _, at := range slices.Backward(e.kept) {
		anyDisplaced = anyDisplaced || slices.ContainsFunc(at.voters, e.isDisplaced)
		if config.Weigh(at.voters, mayVote) > 0 {
			break
		}
		if !anyTwoWillDo {
			maps.DeleteFunc(leftBehind, func(_ config.ServerID, had config.Version) bool { return max(had, 1) >= at.from })
		}
	}
	if len(leftBehind)+OneIf(anyDisplaced) < 2 {
		return nil
	}
	return slices.Sorted(maps.Keys(leftBehind))
}

// isDisplaced reports whether the name of an earlier voter now belongs to a process at another address.
func (e *Electorates) isDisplaced(voter *config.Server) bool {
	now := e.present(voter.ID)
	return now != nil && now.Address != voter.Address
}

// neverLapses reports whether a server runs an older program, which takes keys for as long as any other server answers it.
func (e *Electorates) neverLapses(id config.ServerID) bool {
	now := e.present(id)
	return now != nil && now.Formats.Newest < lapsingFormat
}

func (e *Electorates) present(id config.ServerID) *config.Server {
	if e.latest == nil {
		return nil
	}
	return e.latest.Server(id)
}
