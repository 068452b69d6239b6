package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/pace"
)

// This file turns copies into shards, a batch at a time (rules B8 and B9a). A batch costs each holder one message and
// one sync for its shards, and each holder of copies one more to drop those.

// job is a copy to be coded.
type job struct {
	blob            record.BlobID
	size, shardSize int
}

// codeAll returns nil once this server has none of the copies, but for those of dead blobs. It begins no batch once
// one has failed.
func (h *Holder) codeAll(c *config.Group, jobs []job) error {
	most := h.Batch
	if len(jobs) > 0 && h.isCareful(c) {
		most = 1
	}
	all := batches(jobs, most, func(j job) int { return j.shardSize })
	failures := make([]error, len(all))
	var failed atomic.Bool
	eachIndex(h.Runtime, len(all), codedAtOnce, func(i int) {
		if failed.Load() {
			return
		}
		blobs, err := h.sendStripes(c, all[i])
		failures[i] = cmp.Or(err, h.dropCopies(c, blobs))
		if failures[i] != nil {
			failed.Store(true)
		}
	})
	return cmp.Or(failures...)
}

// sendStripes takes a turn, sends the shards of some copies, and returns the blobs that the holders' answers show to
// be coded. A blob that has gone is no failure.
func (h *Holder) sendStripes(c *config.Group, jobs []job) (blobs []record.BlobID, failure error) {
	size := 0
	for _, j := range jobs {
		size += j.shardSize
	}
	end, err := h.awaitShardRoom(c, size)
	defer end()
	if err != nil {
		return nil, err
	}
	defer h.Peers.Pacer.Turn(pace.Work{Class: pace.Upkeep, Bytes: int64(len(c.Holders) * size)})()
	stripes, failure := h.encodeAll(c, jobs)
	outcomes := make([][]error, len(c.Holders))
	eachIndex(h.Runtime, len(c.Holders), len(c.Holders), func(slot int) {
		shards := make([]pieces.Piece, len(stripes))
		for i, s := range stripes {
			shards[i] = shardPiece(s.blob, s.key, s.shards, slot)
		}
		outcomes[slot] = h.courier.sendShards(c, shards)
		release(shards)
	})
	for i, made := range stripes {
		s, refusal := shown{group: c, blob: made.blob}, error(nil)
		for slot, holder := range c.Holders {
			if outcome := outcomes[slot][i]; outcome == nil {
				s.by = append(s.by, answer{holder, record.ShardKind(slot).Set()})
			} else {
				refusal = errors.Join(refusal, outcome)
			}
		}
		if errors.Is(refusal, pieces.ErrFull) {
			h.noteFullHolder()
		}
		if errors.Is(refusal, errDropped) {
			continue
		}
		failure = cmp.Or(failure, refusal)
		if s.coded() {
			blobs = append(blobs, made.blob)
			h.codedBlobs.Add(1)
			h.codedBytes.Add(int64(made.size))
		}
	}
	return blobs, failure
}

// encoded is a copy's stripe, which has been decoded back to the copy's checksums.
type encoded struct {
	job
	key    record.Key
	shards stripe.Shards
}

// encodeAll returns the stripes of the copies that are still here, and the first failure.
func (h *Holder) encodeAll(c *config.Group, jobs []job) ([]encoded, error) {
	stripes, failures := make([]encoded, len(jobs)), make([]error, len(jobs))
	eachIndex(h.Runtime, len(jobs), readsAtOnce, func(i int) { stripes[i], failures[i] = h.encode(c, jobs[i]) })
	return slices.DeleteFunc(stripes, func(s encoded) bool { return s.shards == nil }), cmp.Or(failures...)
}

func (h *Holder) encode(c *config.Group, j job) (encoded, error) {
	whole, err := h.Pieces.Get(j.blob)
	if isGone(err) {
		return encoded{}, nil // if mend brings it back, it arrives again
	} else if err != nil {
		return encoded{}, err
	}
	defer whole.Data.Release()
	shards, err := h.codecs.For(c.Code).Encode(h.Runtime.Buffers(), j.blob, whole.Sums, whole.Data.Bytes())
	if err != nil {
		h.Log.Error("a blob keeps its copies, since this machine makes wrong shards",
			"blob", fmt.Sprintf("%x", j.blob[:]), "error", err)
		return encoded{}, err
	}
	return encoded{j, whole.Key, shards}, nil
}

// dropCopies tells the holders of copies that some blobs are coded. Another that does not hear it codes them again.
func (h *Holder) dropCopies(c *config.Group, blobs []record.BlobID) (failure error) {
	if len(blobs) == 0 {
		return nil
	}
	surplus := wire.Request{Coded: &wire.Coded{Group: c.ID, Epoch: c.Epoch, Blobs: blobs}}
	holders := holdersOf(c, record.Copy)
	eachIndex(h.Runtime, len(holders), len(holders), func(i int) {
		_, err := h.courier.call(holders[i], surplus, putTimeout)
		if holders[i] == h.Peers.Self {
			failure = err
		}
	})
	return failure
}

// dropCoded is rule B9(a). A surplus copy is not dead, so nothing remembers the drop, and repair may bring the copy
// back.
//
// The drop would be safe under a later epoch too. But a fault may have begun that one, and then the copy is worth
// keeping.
func (h *Holder) dropCoded(q *wire.Coded) *wire.Reply {
	if slices.ContainsFunc(q.Blobs, func(id record.BlobID) bool { return id.IsShard() || id.Group() != q.Group }) {
		return wire.Fail(errors.New("only the group's copies can be surplus"))
	}
	c, err := h.enter(q.Group, q.Epoch)
	if err != nil {
		return replyTo(err)
	}
	if !c.IsWide() {
		return wire.Fail(errors.New("a group of copies has no coded blobs"))
	}
	return replyTo(h.Pieces.Drop(q.Blobs...).Wait())
}
