package holder

import "baton.example/baton/internal/proto/wire"

// Register adds the handlers of the requests about pieces.
func (h *Holder) Register(m *wire.Mux) {
	m.On(wire.KindPutCopy, func(req *wire.Request) *wire.Reply { return h.putCopy(req.PutCopy, req.Payload, req.Left) })
	m.On(wire.KindGetCopy, func(req *wire.Request) *wire.Reply { return h.getCopy(req.GetCopy, askerOf(req)) })
	m.On(wire.KindDrop, func(req *wire.Request) *wire.Reply { return h.drop(req.Drop) })
	m.On(wire.KindCompare, func(req *wire.Request) *wire.Reply { return h.compare(req.From.Server, req.Compare) })
	m.On(wire.KindFetchPiece, func(req *wire.Request) *wire.Reply { return h.fetchPiece(req.FetchPiece) })
	m.On(wire.KindShow, func(req *wire.Request) *wire.Reply { return h.show(req.Show) })
	m.On(wire.KindPutShard, func(req *wire.Request) *wire.Reply { return h.putShard(req.PutShard, req.Payload) })
	m.On(wire.KindPutShards, func(req *wire.Request) *wire.Reply { return h.putShards(req.PutShards, req.Payload) })
	m.On(wire.KindFetchPieces, func(req *wire.Request) *wire.Reply { return h.fetchPieces(req.FetchPieces) })
	m.On(wire.KindMakeShards, func(req *wire.Request) *wire.Reply { return h.makeShards(req.MakeShards) })
	m.On(wire.KindShardRoom, func(req *wire.Request) *wire.Reply { return h.shardRoom(req.ShardRoom) })
	m.On(wire.KindCoded, func(req *wire.Request) *wire.Reply { return h.dropCoded(req.From.Server, req.Coded) })
	m.On(wire.KindArrived, func(req *wire.Request) *wire.Reply { return h.arrived(req.From.Server, req.Arrived) })
	m.On(wire.KindHasPieces, func(req *wire.Request) *wire.Reply { return h.hasPieces(req.HasPieces) })
	m.On(wire.KindCensus, func(req *wire.Request) *wire.Reply { return h.census(req.Census) })
	m.On(wire.KindMend, func(req *wire.Request) *wire.Reply { return h.mendShort(req.Mend) })
	m.On(wire.KindRetire, func(req *wire.Request) *wire.Reply { return h.retire(req.Retire) })
	m.On(wire.KindCatchUp, func(req *wire.Request) *wire.Reply { return h.catchUp(req.CatchUp) })
}

// Handle answers a request about pieces from this server itself.
func (h *Holder) Handle(req *wire.Request) *wire.Reply { return h.own.Handle(req) }
