package holder

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
)

// This file has a member's answers to a holder that repairs or codes. Each counts only under its epoch.

// show is the member's half of a survey.
func (h *Holder) show(q *wire.Show) *wire.Reply {
	reply := &wire.Reply{Shown: make([]record.PieceKinds, len(q.Blobs)), Sizes: make([]int, len(q.Blobs))}
	err := h.within(q.Group, q.Epoch, func(c *config.Group) error {
		kinds := h.kindsHere(q.Group)
		var ids []record.BlobID
		for _, blob := range q.Blobs {
			ids = piecesOf(ids, blob, kinds)
		}
		found, err := h.depot.lookUp(q.Group, ids)
		for i, piece := range found {
			if !piece.Held() {
				continue
			}
			blob, size := i/kinds.Count(), piece.Size
			if ids[i].IsShard() {
				size *= c.Code.K
			}
			reply.Shown[blob] |= ids[i].Kind().Set()
			reply.Sizes[blob] = cmp.Or(reply.Sizes[blob], size)
		}
		return err
	})
	if err != nil {
		return replyTo(err)
	}
	reply.CaughtUp = h.hasCaughtUp(q.Group)
	return reply
}

func (h *Holder) fetchPieces(q *wire.FetchPieces) *wire.Reply {
	if err := checkBatch(q.Group, q.IDs); err != nil {
		return wire.Fail(err)
	}
	return h.supply(q.Group, q.Epoch, func(*config.Group) ([]pieces.Piece, error) {
		return h.depot.read(q.IDs, wire.BatchBytes)
	})
}

func (h *Holder) makeShards(q *wire.MakeShards) *wire.Reply {
	misfits := func(s wire.Showing) bool { return len(s.Shown) != len(q.Blobs) }
	if checkBatch(q.Group, q.Blobs) != nil || slices.ContainsFunc(q.Showings, misfits) {
		return wire.Fail(errBadBatch)
	}
	return h.supply(q.Group, q.Epoch, func(c *config.Group) ([]pieces.Piece, error) {
		if q.Kind == record.Copy || !hasKind(c, q.Kind) {
			return nil, errNoSlot
		}
		return h.repair.help(q.Kind, byBlob(c, q.Blobs, q.Showings))
	})
}

// supply answers with those of some pieces that can be had, and that fit a message.
func (h *Holder) supply(
	id record.GroupID, epoch config.Epoch, get func(*config.Group) ([]pieces.Piece, error),
) *wire.Reply {
	var batch []pieces.Piece
	var missing error
	err := h.within(id, epoch, func(c *config.Group) error {
		if batch, missing = get(c); len(batch) == 0 {
			return cmp.Or(missing, errAbsent)
		}
		return nil
	})
	defer release(batch)
	if err != nil {
		return replyTo(err)
	}
	reply := &wire.Reply{Problem: replyTo(missing).Problem}
	reply.Pieces, reply.Payload = pack(h.Runtime.Buffers(), batches(batch, wire.BatchPieces, wire.BatchBytes, sizeOf)[0])
	return reply
}

// putShards is the holder's half of rule B8.
func (h *Holder) putShards(put *wire.PutShards, payload buffer.Buffer) *wire.Reply {
	shards, err := unpack(put.Group, put.Shards, payload)
	defer release(shards)
	if err := cmp.Or(err, checkBatch(put.Group, idsOf(shards))); err != nil {
		return wire.Fail(err)
	}
	outcomes, err := h.takeShards(put.Group, put.Epoch, shards)
	if err != nil {
		return replyTo(err)
	}
	reply := &wire.Reply{Problem: replyTo(cmp.Or(outcomes...)).Problem}
	for _, outcome := range outcomes {
		reply.Stored = append(reply.Stored, replyTo(outcome).Status)
	}
	return reply
}

func (h *Holder) putShard(put *wire.PutShard, data buffer.Buffer) *wire.Reply {
	shard := pieces.Piece{ID: put.Shard, Key: put.Key, Sums: put.Sums, Data: data}
	outcomes, err := h.takeShards(put.Shard.Group(), put.Epoch, []pieces.Piece{shard})
	return replyTo(cmp.Or(err, cmp.Or(outcomes...)))
}

// takeShards stores a coder's shards. The outcomes count as a member's answer to a survey, unless there is an error.
func (h *Holder) takeShards(
	id record.GroupID, epoch config.Epoch, shards []pieces.Piece,
) (outcomes []error, err error) {
	err = h.within(id, epoch, func(c *config.Group) error {
		for i, p := range shards {
			if !p.ID.IsShard() || !h.hasSlotFor(c, p.ID) {
				return errNoSlot
			}
			shards[i].Spare = h.spareFor(c)
		}
		outcomes = h.store(shards)
		return nil
	})
	return outcomes, err
}
