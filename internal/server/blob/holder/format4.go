package holder

import (
	"cmp"
	"errors"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/buffer"
)

// A program of format 4 knows no message with several pieces. Until the last one has gone, a batch travels as a
// message for each piece, and each holder decodes for itself.

// speaksBatches never turns false again, since the format only rises.
func (k courier) speaksBatches() bool { return k.Peers.Feed.Current().Format >= format.Five }

// perMessage returns how many pieces a message may have.
func (k courier) perMessage() int {
	if !k.speaksBatches() {
		return 1
	}
	return k.Batch
}

// usualSize is what a turn is charged for a blob that only members of format 4 have shown, since they tell no sizes.
func (r *repairer) usualSize() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.usual, record.MaxBlobSize)
}

// noteSize takes a piece that repair has stored. The caller holds mu.
func (r *repairer) noteSize(c *config.Group, p pieces.Piece) {
	size := sizeOf(p)
	if p.ID.IsShard() {
		size *= c.Code.K
	}
	r.usual = (7*cmp.Or(r.usual, size) + size) / 8
}

func (k courier) fetchAlone(c *config.Group, o offer) ([]pieces.Piece, error) {
	reply, err := k.call(o.member, wire.Request{FetchPiece: &wire.FetchPiece{Blob: o.id, Epoch: c.Epoch}}, fetchTimeout)
	if err != nil {
		return nil, err
	}
	if reply.Key == nil {
		reply.Payload.Release()
		return nil, errors.New("a piece came without its key")
	}
	return []pieces.Piece{{ID: o.id, Key: *reply.Key, Sums: reply.Sums, Data: reply.Payload}}, nil
}

func (k courier) sendEachAlone(
	c *config.Group, holder config.ServerID, heads []wire.PieceHead, payload buffer.Buffer,
) []error {
	shards, err := unpack(c.ID, heads, payload)
	assert.True(err == nil, "a coder's own batch is sound")
	defer release(shards)
	outcomes := make([]error, len(shards))
	eachIndex(k.Runtime, len(shards), len(shards), func(i int) { outcomes[i] = k.sendAlone(c, holder, shards[i]) })
	return outcomes
}
