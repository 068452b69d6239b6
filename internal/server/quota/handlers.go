package quota

import "baton.example/baton/internal/proto/wire"

// Register adds the handlers of the requests about quotas.
func (s *Service) Register(m *wire.Mux) {
	m.On(wire.KindTally, func(req *wire.Request) *wire.Reply { return s.Tally(req.Tally) })
}
