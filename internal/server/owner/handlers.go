package owner

import "baton.example/baton/internal/proto/wire"

// Register adds the handlers of the requests about records.
func (o *Owner) Register(m *wire.Mux) {
	m.On(wire.KindQuery, func(req *wire.Request) *wire.Reply { return o.queryInTurn(req.Query, turnFor(req)) })
	m.On(wire.KindCommit, func(req *wire.Request) *wire.Reply { return o.Commit(req.Commit) })
	m.On(wire.KindMany, o.Many)
	m.On(wire.KindWithdraw, func(req *wire.Request) *wire.Reply { return o.Withdraw(req.Withdraw) })
	m.On(wire.KindList, func(req *wire.Request) *wire.Reply { return o.List(req.List, req.Left) })
	m.On(wire.KindScan, func(req *wire.Request) *wire.Reply { return o.Scan(req.Scan) })
	m.On(wire.KindCollect, func(req *wire.Request) *wire.Reply { return o.Collect(req.Collect) })
	m.On(wire.KindInspect, func(req *wire.Request) *wire.Reply { return o.Inspect(req.Inspect) })
	m.On(wire.KindDownloads, func(req *wire.Request) *wire.Reply { return o.RenewHolds(req.Downloads) })
	m.On(wire.KindCount, func(req *wire.Request) *wire.Reply { return o.Count(req.Count) })
	m.On(wire.KindHints, func(req *wire.Request) *wire.Reply { return o.Hints(req.Hints) })
	m.On(wire.KindChanges, func(req *wire.Request) *wire.Reply { return o.Changes(req.Changes) })
}
