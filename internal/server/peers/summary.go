package peers

import (
	"time"

	"baton.example/baton/internal/proto/wire"
)

// Summary is how all servers, this one included, answer one errand.
type Summary struct {
	Kind    string
	Failing int
	Slowest string // a server's name, or empty before the first call
	Wait    time.Duration
}

// Summaries covers the errands that clients wait for. Unlike Health it probes nobody.
func (p *Peers) Summaries() (all []Summary) {
	now, cfg := p.Runtime.Elapsed(), p.Newest.Current()
	p.mu.Lock()
	defer p.mu.Unlock()
	for e := wire.ReadingRecords; e <= wire.WritingBytes; e++ {
		s := Summary{Kind: e.String()}
		for id, k := range p.known {
			c, server := &k.calls[e], cfg.Server(id)
			if server == nil {
				continue
			}
			// A server that has left is called no more, so its last failure would stand for good.
			wait := c.Wait(now)
			if c.failing(now) && server.Leaves == 0 {
				s.Failing++
				wait = max(wait, c.took) // each call that times out ends the silence, and is in no average
			}
			if wait > s.Wait {
				s.Slowest, s.Wait = server.Name, wait
			}
		}
		all = append(all, s)
	}
	return all
}

func (c *calls) failing(now time.Duration) bool { return c.failed || c.SilentFor(now) > hungAfter }

// Totals returns all the calls that this server has made to others, of the errands that clients wait for.
func (p *Peers) Totals() (all []wire.PeerCalls) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, k := range p.known {
		for e := wire.ReadingRecords; e <= wire.WritingBytes; e++ {
			if c := &k.calls[e]; c.count > 0 && id != p.Self {
				all = append(all, wire.PeerCalls{To: id, Errand: uint8(e), Calls: c.count, Took: c.total})
			}
		}
	}
	return all
}
