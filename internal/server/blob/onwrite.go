package blob

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// codeOnWrite is the least code-after, and has a writer store shards in place of copies. That saves writing each byte
// three times first. It is off by default, since no server then holds a new file whole, and a write waits for the slowest
// of all the holders. It is only for measuring: see journal/erasure-coding.md.
const codeOnWrite = 100 * time.Millisecond

// sendShards reports whether it has sent the blob as shards.
func (s *staging) sendShards(cfg *config.Config, g *config.Group) bool {
	codec := s.codecOf(g, s.blob())
	if cfg.Settings.CodingAge() > codeOnWrite || codec == nil || !cfg.Codes(g) || g.Sealed {
		return false
	}
	id := record.NewBlobID(g.ID, cfg.Era(), s.Runtime.Uint64())
	shards, err := codec.Encode(id, record.SumBlob(id, s.data), s.data)
	if err != nil {
		return false
	}
	s.id, s.group, s.shardAnswers = id, g, env.NewMailbox[peers.Answer](s.Runtime)
	for slot, shard := range shards {
		put := &wire.PutShard{Shard: id.Shard(slot), Epoch: g.Epoch, Key: s.key, Sums: shard.Sums}
		s.Peers.Post(s.shardAnswers, g.Holders[slot], wire.Request{PutShard: put, Payload: shard.Data}, copyTimeout)
	}
	return true
}

// awaitShards reports whether every holder has synced its shard under one epoch, so that the blob is coded.
// If not, it gives that blob up, and the next is sent as copies.
func (s *staging) awaitShards() bool {
	answers := s.shardAnswers
	s.shardAnswers = nil
	for range s.group.Holders {
		if a, ok := answers.Take(copyTimeout); !ok || a.Problem() != nil {
			s.release([]record.Blob{s.blob()})
			s.group = nil
			return false
		}
	}
	s.copies = [config.Copies]copyState{acknowledged, acknowledged, acknowledged}
	return true
}
