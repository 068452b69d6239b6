package format1

import "baton.example/baton/internal/proto/wire"

// Register adds the handlers of the requests for bytes of format 1.
func (h *Holder) Register(m *wire.Mux) {
	m.On(wire.KindFetchOld, func(req *wire.Request) *wire.Reply { return h.Fetch(req.FetchOld) })
	m.On(wire.KindDropOld, func(req *wire.Request) *wire.Reply { return h.Drop(req.DropOld) })
}
