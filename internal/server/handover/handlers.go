package handover

import "baton.example/baton/internal/proto/wire"

// Register adds the handlers of the questions about handovers.
func (h *Handover) Register(m *wire.Mux) {
	m.On(wire.KindCover, func(req *wire.Request) *wire.Reply { return h.Cover(req.Cover) })
	m.On(wire.KindPing, func(req *wire.Request) *wire.Reply { return h.Pinged(req.From.Server, req.Ping) })
}
