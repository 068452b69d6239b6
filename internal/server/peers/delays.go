package peers

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/wire"
)

const (
	// longCall is the least delay that is worth naming.
	longCall    = 10 * time.Millisecond
	namedDelays = 4
	// lately is how long a query counts for RoundTrip.
	lately = time.Second
)

type endedQuery struct{ took, at time.Duration }

type delay struct {
	server string
	errand wire.Errand
	took   time.Duration
}

// delays returns the longest calls of the last span that can explain a wait, the slowest first. Calls are not traced
// to requests, so it may also name a server that held up only others.
func (p *Peers) delays(span, wait time.Duration) (all []delay) {
	if wait < longCall {
		return nil
	}
	now, cfg, least := p.Runtime.Elapsed(), p.Newest.Current(), max(longCall, min(wait/4, 10*longCall))
	p.mu.Lock()
	for id, k := range p.known {
		for e := wire.ReadingRecords; e <= wire.WritingBytes; e++ {
			d, took := &k.calls[e], k.calls[e].SilentFor(now)
			if d.ended >= now-span {
				took = max(took, d.took)
			}
			if took >= least && cfg.Server(id) != nil {
				all = append(all, delay{cfg.Server(id).Name, e, took})
			}
		}
	}
	p.mu.Unlock()
	slices.SortFunc(all, func(a, b delay) int {
		return cmp.Or(cmp.Compare(b.took, a.took), cmp.Compare(a.server, b.server), cmp.Compare(a.errand, b.errand))
	})
	return all[:min(len(all), namedDelays)]
}

// Delays describes the servers that this one has waited for within the last span. It is for the log of a slow request.
func (p *Peers) Delays(span time.Duration) string {
	var words []string
	for _, d := range p.delays(span, span) {
		words = append(words, fmt.Sprintf("%s %v %v", d.server, d.took.Round(time.Millisecond), d.errand))
	}
	return strings.Join(words, ", ")
}

// WaitedFor names the servers that may have caused a wait within the last span.
func (p *Peers) WaitedFor(span, wait time.Duration) (names []string) {
	for _, d := range p.delays(span, wait) {
		if !slices.Contains(names, d.server) {
			names = append(names, d.server)
		}
	}
	return names
}

// RoundTrip returns how long a query has lately taken at most of the servers that answer, or zero if it knows of only one.
// So it rises when the cluster is overloaded, and not when a few servers are slow or any are silent. Queries wait for no sync.
func (p *Peers) RoundTrip() time.Duration {
	now := p.Runtime.Elapsed()
	var took []time.Duration
	p.mu.Lock()
	for id, q := range p.lastQueries {
		if q.at > now-lately {
			took = append(took, q.took)
		} else {
			delete(p.lastQueries, id)
		}
	}
	p.mu.Unlock()
	if len(took) < 2 {
		return 0
	}
	slices.Sort(took)
	return took[(len(took)-1)/2]
}
