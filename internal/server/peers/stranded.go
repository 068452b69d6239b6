package peers

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// unreachedAfter is longer than the controller takes to find a server down.
	unreachedAfter = 3 * time.Second
	// strandedEvery is how often the verdict is drawn, and furtherAsked of the unreached servers are called again.
	strandedEvery = 500 * time.Millisecond
	// routesSampled bounds the work of one verdict.
	routesSampled = 512
)

// strand is guarded by Peers.mu.
type strand struct {
	judged   time.Duration
	stranded bool
}

// stranded reports whether this server reaches no quorum for most routes, though the controller hears one.
// Of two parts of a cluster at most one is so. Without the controller's word, the silent servers may be dead for everybody.
func (p *Peers) stranded() bool {
	now, fleet, cfg := p.Runtime.Elapsed(), p.fleet.Load(), p.Newest.Current()
	if fleet == nil {
		return false
	}
	p.mu.Lock()
	if now-p.strand.judged < strandedEvery {
		defer p.mu.Unlock()
		return p.strand.stranded
	}
	p.strand.judged = now
	down, unreached := map[config.ServerID]bool{}, map[config.ServerID]bool{}
	for _, id := range fleet.Down {
		down[id] = true
	}
	var doubted []config.ServerID
	for s := range cfg.Servers() {
		k := p.known[s.ID]
		if k == nil || k.unansweredSince == 0 || down[s.ID] || s.Leaves != 0 || s.ID == p.Self {
			continue
		}
		unreached[s.ID] = now-k.unansweredSince >= unreachedAfter
		if k.calls[wire.Anything].waiting == 0 {
			doubted = append(doubted, s.ID)
		}
	}
	slices.SortStableFunc(doubted, func(a, b config.ServerID) int {
		return cmp.Compare(p.known[a].calls[wire.Anything].heard, p.known[b].calls[wire.Anything].heard)
	})
	p.mu.Unlock()

	for _, id := range doubted[:min(len(doubted), furtherAsked)] {
		p.ping(id, probeTimeout)
	}
	stranded := len(unreached) > 0 && losesMostRoutes(cfg, down, unreached)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.strand.stranded = stranded
	return stranded
}

func losesMostRoutes(cfg *config.Config, down, unreached map[config.ServerID]bool) bool {
	served, lost := 0, 0
	for r := range cfg.Routes() {
		up, reached := 0, 0
		for _, id := range r.Last().Owners {
			if down[id] {
				continue
			}
			up++
			if !unreached[id] {
				reached++
			}
		}
		if up < config.Quorum {
			continue
		}
		served++
		if reached < config.Quorum {
			lost++
		}
		if served == routesSampled {
			break
		}
	}
	return 2*lost > served
}
