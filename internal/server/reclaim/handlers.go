package reclaim

import "baton.example/baton/internal/proto/wire"

// Register adds the handlers of notes from other servers.
func (r *Reclaimer) Register(m *wire.Mux) {
	m.On(wire.KindNotes, func(req *wire.Request) *wire.Reply { return r.Hear(req.Notes) })
}
