package peers

import "baton.example/baton/internal/proto/wire"

// Register adds the handlers of the questions about the time, and about what this server has seen of another.
func (p *Peers) Register(m *wire.Mux) {
	m.On(wire.KindAskTime, func(*wire.Request) *wire.Reply { return &wire.Reply{Time: new(p.Clock.Read())} })
	m.On(wire.KindPingFor, func(req *wire.Request) *wire.Reply { return p.pingFor(req.PingFor) })
	m.On(wire.KindWitness, func(req *wire.Request) *wire.Reply {
		return &wire.Reply{Witness: new(p.Furthest(req.Witness.Server))}
	})
}
