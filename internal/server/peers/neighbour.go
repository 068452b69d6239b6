package peers

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// askAboutSilent has the nearest neighbour ping the servers that are silent here, and notes which of them answer it.
// It does not block.
func (p *Peers) askAboutSilent(near, others []sighting) {
	if len(near) == 0 || near[0].silence >= silentAfter {
		return
	}
	now, every := p.Runtime.Elapsed(), max(probeEvery, p.QueryHedge())
	var silent []config.ServerID
	p.mu.Lock()
	for _, s := range others {
		if k := p.known[s.ID]; k != nil && k.silence >= silentAfter && (k.queried == 0 || now-k.queried >= every) {
			k.queried, silent = now, append(silent, s.ID)
		}
	}
	p.mu.Unlock()
	if len(silent) == 0 {
		return
	}
	p.Send(near[0].ID, wire.Request{PingFor: &wire.PingFor{Servers: silent}}, pingTimeout, func(r *wire.Reply, err error) {
		if err != nil || len(r.Has) != len(silent) {
			return
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		for i, id := range silent {
			if k := p.known[id]; k.queried == now { // or else the silence has ended, or a later question is out
				k.answersOthers = r.Has[i]
			}
		}
	})
}

func (p *Peers) pingFor(asked *wire.PingFor) *wire.Reply {
	box := env.NewMailbox[Answer](p.Runtime)
	for _, id := range asked.Servers {
		p.Post(box, id, wire.Request{Ping: &wire.Ping{}}, pingTimeout)
	}
	answered, deadline := make([]bool, len(asked.Servers)), p.Runtime.Elapsed()+silentAfter
	for range asked.Servers {
		a, ok := box.Take(max(deadline-p.Runtime.Elapsed(), 0))
		if !ok {
			break
		}
		answered[slices.Index(asked.Servers, a.From)] = a.Err == nil
	}
	return &wire.Reply{Has: answered}
}
