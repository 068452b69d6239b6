package blob

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob/reader"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// readOf takes an extent that has no date for a new one.
func (c *Client) readOf(e Extent, cfg *config.Config, g *config.Group) reader.Read {
	r := reader.Read{Blob: e.Blob, From: e.From, To: e.To, Group: g, CodingAge: cfg.Settings.CodingAge()}
	if cfg.Settings.KeepsCopies(e.Blob.Size) {
		r.CodingAge = env.Forever
	}
	if e.Written != 0 {
		r.Age = time.Duration(max(c.Peers.Now()-e.Written, 0))
	}
	return r
}

// members is a server's reader.Source for one extent.
type members struct {
	*Client
	extent Extent
	group  *config.Group
}

func (m *members) Rank(members, preferred []config.ServerID) {
	m.Peers.RankFor(wire.ReadingBytes, members, preferred)
}

func (m *members) Fetch(member config.ServerID, get *wire.GetCopy, done func(peers.Answer)) {
	m.Peers.Fetch(member, wire.Request{GetCopy: get, For: m.extent.Place.File.Bucket}, done)
}

func (m *members) Hedge() time.Duration                            { return m.Peers.FetchHedge() }
func (m *members) Grace() time.Duration                            { return 0 }
func (*members) MayHedge(config.ServerID, time.Duration, int) bool { return true }
func (m *members) Keep(data buffer.List)                           { m.cache.put(m.extent, data) }

func (m *members) PrefersWhole(holders []config.ServerID) bool {
	return m.cache.wantsWhole(m.extent) || slices.ContainsFunc(holders, m.isSlow)
}

func (m *members) isSlow(member config.ServerID) bool {
	health := m.Peers.Health(member, wire.ReadingBytes)
	return health.Failing || health.Wait > m.Peers.FetchHedge()
}

func (m *members) Replace(slot int, right stripe.Shard, _ record.PieceKinds) {
	holder, id, data := m.group.Holders[slot], m.extent.Blob.ID.Shard(slot), right.Data.Share()
	m.Runtime.Go(func() {
		defer data.Release()
		fetch := &wire.FetchPiece{Blob: id, Epoch: m.group.Epoch}
		wrong, err := m.Peers.Call(holder, wire.Request{FetchPiece: fetch}, peers.FetchTimeout)
		wrong.Release() // only its key is needed
		if err == nil && wrong.Key != nil {
			put := &wire.PutShard{Shard: id, Epoch: m.group.Epoch, Key: *wrong.Key, Sums: right.Sums}
			_, _ = m.Peers.Call(holder, wire.Request{PutShard: put, Payload: data}, peers.FetchTimeout)
		}
	})
}
