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
)

// Delays names the servers that this one has waited for within the last span, the slowest first. It is for the log of a slow
// request. Calls are not traced to requests, so it may also name a server that held up only others.
func (p *Peers) Delays(span time.Duration) string {
	type found struct {
		took  time.Duration
		words string
	}
	var all []found
	now, cfg := p.Runtime.Elapsed(), p.Newest.Current()
	p.mu.Lock()
	for id, k := range p.known {
		for e := wire.ReadingRecords; e <= wire.WritingBytes; e++ {
			d, took := &k.calls[e], k.calls[e].silentFor(now)
			if d.ended >= now-span {
				took = max(took, d.took)
			}
			if server := cfg.Server(id); server != nil && took >= max(longCall, min(span/4, 10*longCall)) {
				all = append(all, found{took, fmt.Sprintf("%s %v %v", server.Name, took.Round(time.Millisecond), e)})
			}
		}
	}
	p.mu.Unlock()
	slices.SortFunc(all, func(a, b found) int { return cmp.Or(cmp.Compare(b.took, a.took), cmp.Compare(a.words, b.words)) })
	var words []string
	for _, f := range all[:min(len(all), namedDelays)] {
		words = append(words, f.words)
	}
	return strings.Join(words, ", ")
}
