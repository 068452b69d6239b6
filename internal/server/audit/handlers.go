package audit

import "baton.example/baton/internal/proto/wire"

// Register adds the handlers of audits.
func (a *Auditor) Register(m *wire.Mux) {
	m.On(wire.KindAudit, func(req *wire.Request) *wire.Reply { return a.Page(req.Audit) })
}
