package peers

import (
	"iter"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// watchEvery is how often silences are counted, and how long a server may owe an answer before it is pinged.
	watchEvery = 50 * time.Millisecond
	// watchStep is the most that one count adds, so that a server which was paused does not blame the others for that.
	watchStep = 150 * time.Millisecond
	// pingTimeout is long, so that a server behind a very slow link is heard in the end.
	pingTimeout = 10 * time.Second

	unreachedAfter = wire.UnreachedAfter
	// isolatedAfter takes its place while no process at all answers this server, since the fault is then here.
	isolatedAfter = 500 * time.Millisecond
	// leastHeld gives each request's own calls the time to show that a link is back.
	leastHeld = 200 * time.Millisecond
)

// watch counts for how long each server has owed an answer. It pings those servers, since a call may be long for good
// reasons. It does not block.
func (p *Peers) watch() {
	now, down, cfg := p.Runtime.Elapsed(), p.Fleet().Down, p.Newest.Current()
	// On an overloaded cluster every call is long, and a ping for each would double the load.
	pingEvery, pingAfter := max(probeEvery, p.QueryHedge()), min(p.QueryHedge(), unreachedAfter/2)
	var doubted []config.ServerID
	p.mu.Lock()
	if step := min(now-p.watched, watchStep); step >= watchEvery {
		p.watched = now
		for s, k := range p.debtors(cfg) {
			if k.unansweredSince == 0 || now-k.unansweredSince < watchEvery {
				continue
			}
			k.silence = min(k.silence+step, now-k.unansweredSince)
			if now-k.unansweredSince < pingAfter {
				continue
			}
			if now-k.pinged >= pingEvery && p.shouldAnswer(s, down) {
				k.pinged, doubted = now, append(doubted, s.ID)
			}
		}
	}
	p.mu.Unlock()
	for _, id := range doubted {
		p.ping(id, pingTimeout)
	}
}

// debtors yields the servers that owe an answer, by id. It needs mu.
func (p *Peers) debtors(cfg *config.Config) iter.Seq2[*config.Server, *peer] {
	return func(yield func(*config.Server, *peer) bool) {
		for _, id := range slices.Sorted(maps.Keys(p.owing)) {
			if s := cfg.Server(id); s != nil && !yield(s, p.owing[id]) {
				return
			}
		}
	}
}

// shouldAnswer reports whether the controller does not call a server down. It needs mu. One that is to be drained may
// still own routes, and is never in the fleet's list.
func (p *Peers) shouldAnswer(s *config.Server, down []config.ServerID) bool {
	if s.Leaves != 0 {
		down = p.named
	}
	return !slices.Contains(down, s.ID)
}

// Unreached returns the servers that have long been pinged in vain. It does not block.
func (p *Peers) Unreached() (ids []config.ServerID) {
	p.watch()
	down, cfg := p.Fleet().Down, p.Newest.Current()
	p.mu.Lock()
	defer p.mu.Unlock()
	for s, k := range p.debtors(cfg) {
		if k.silence >= unreachedAfter && p.shouldAnswer(s, down) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// OutOfReach reports whether a request that has been held for some time should be refused, because fewer than need of
// the servers answer this one. They may well be up, so the client is better off elsewhere. Only a request that has
// changed nothing may end for this reason. A request that is held up calls it every few tens of milliseconds.
func (p *Peers) OutOfReach(servers []config.ServerID, need int, held time.Duration) bool {
	p.watch()
	if held < leastHeld {
		return false
	}
	now, limit := p.Runtime.Elapsed(), unreachedAfter
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isUnheard() && now-p.lastAnswer >= isolatedAfter {
		limit = isolatedAfter
	}
	for _, id := range servers {
		if k := p.known[id]; k == nil || k.silence < limit {
			need--
		}
	}
	return need > 0
}
