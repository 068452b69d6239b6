package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// This file turns copies into shards, a batch at a time (rules B8 and B9a). A batch costs each holder one message and
// one sync for its shards, and each holder of copies one more to drop those.

var errHolderAway = errors.New("a holder takes no shards now")

// job is a copy to be coded.
type job struct {
	blob            record.BlobID
	stored          time.Time
	size, shardSize int
}

// shardBytes returns what each slot gets of some copies.
func shardBytes(jobs []job) (size int) {
	for _, j := range jobs {
		size += j.shardSize
	}
	return size
}

// codeAll returns nil once this server has none of the copies, but for those of dead blobs and those that it cannot
// read. It begins no batch once one has failed.
func (h *Holder) codeAll(c *config.Group, jobs []job) (failure error) {
	all := h.fittingBatches(c, jobs)
	outcomes := env.NewMailbox[error](h.Runtime)
	var failed atomic.Bool
	eachIndex(h.Runtime, len(all), codedAtOnce, func(i int) {
		if failed.Load() {
			outcomes.Put(nil)
			return
		}
		blobs, err := h.sendStripes(c, all[i])
		finish := func() {
			err := cmp.Or(err, h.dropCopies(c, blobs))
			if err != nil {
				failed.Store(true)
			}
			outcomes.Put(err)
		}
		if err != nil || h.isCareful(c) {
			finish() // the next batch needs the room
		} else {
			h.Runtime.Go(finish) // the drops share syncs with the next batch's shards
		}
	})
	for range all {
		err, _ := outcomes.Take(env.Forever)
		failure = cmp.Or(failure, err)
	}
	return failure
}

// sendStripes takes a turn, sends the shards of some copies, and returns the blobs that the holders' answers show to
// be coded. A blob that has gone is no failure.
func (h *Holder) sendStripes(c *config.Group, jobs []job) (blobs []record.BlobID, failure error) {
	size := shardBytes(jobs)
	end, err := h.awaitShardRoom(c, jobs)
	defer end()
	if err != nil {
		return nil, err
	}
	defer h.Peers.Pacer.Turn(pace.Work{Class: pace.Upkeep, Bytes: int64(len(c.Holders) * size)})()
	if !h.mayCode(c) { // the wait may have been long, and repair would have to finish half a stripe
		return nil, errHolderAway
	}
	b, failure := h.encodeAll(c, jobs, size)
	defer b.release()
	if len(b.jobs) == 0 {
		return nil, failure
	}
	outcomes := make([][]error, len(c.Holders))
	eachIndex(h.Runtime, len(c.Holders), len(c.Holders), func(slot int) {
		outcomes[slot] = h.courier.sendShards(c, c.Holders[slot], b.heads[slot], b.payloads[slot])
	})
	for i, made := range b.jobs {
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

// stripes are the shards of some copies, laid out as a message for each slot. Each blob's shards have been decoded
// back to its checksums.
type stripes struct {
	jobs     []job
	heads    [][]wire.PieceHead
	payloads []buffer.Buffer
}

func (b *stripes) release() {
	for _, payload := range b.payloads {
		payload.Release()
	}
}

// shardsAt returns the same range of every slot's payload.
func (b *stripes) shardsAt(from, size int) (shards [][]byte) {
	for _, payload := range b.payloads {
		shards = append(shards, payload.Bytes()[from:from+size])
	}
	return shards
}

// encodeAll returns the stripes of the copies that are still here, and the first failure. size is the jobs' total for
// one slot.
func (h *Holder) encodeAll(c *config.Group, jobs []job, size int) (*stripes, error) {
	b := &stripes{heads: make([][]wire.PieceHead, len(c.Holders))}
	for range c.Holders {
		b.payloads = append(b.payloads, h.Runtime.Buffers().Scratch(size))
	}
	var failure error
	filled := 0
	// Only a few copies are in memory at a time, and a batch computes on one core.
	for some := range slices.Chunk(jobs, readsAtOnce) {
		copies, failures := make([]pieces.Piece, len(some)), make([]error, len(some))
		eachIndex(h.Runtime, len(some), len(some), func(i int) { copies[i], failures[i] = h.Pieces.Get(some[i].blob) })
		for i, j := range some {
			err := failures[i]
			if err == nil {
				err = h.encode(c, b, j, copies[i], filled)
			}
			switch {
			case err == nil:
				filled += j.shardSize
			case errors.Is(err, pieces.ErrUnreadable):
				h.passOver(c.ID)
			case !isGone(err): // if mend brings a copy back, it arrives again
				failure = cmp.Or(failure, err)
			}
		}
		release(copies)
	}
	for slot, payload := range b.payloads {
		b.payloads[slot] = payload.Slice(0, filled)
	}
	return b, failure
}

// encode adds a copy's shards to the stripes, at an offset in their payloads.
func (h *Holder) encode(c *config.Group, b *stripes, j job, whole pieces.Piece, offset int) error {
	shards := b.shardsAt(offset, j.shardSize)
	sums, err := h.codecs.For(c.Code).EncodeInto(h.Runtime.Buffers(), j.blob, whole.Sums, whole.Data.Bytes(), shards)
	if err != nil {
		h.Log.Error("a blob keeps its copies, since this machine makes wrong shards",
			"blob", fmt.Sprintf("%x", j.blob[:]), "error", err)
		return err
	}
	b.jobs = append(b.jobs, j)
	for slot := range b.heads {
		head := wire.PieceHead{ID: j.blob.Shard(slot), Key: whole.Key, Sums: sums[slot], Size: j.shardSize}
		b.heads[slot] = append(b.heads[slot], head)
	}
	return nil
}

// dropCopies tells the holders of copies that some blobs are coded. Another that does not hear it codes them again.
func (h *Holder) dropCopies(c *config.Group, blobs []record.BlobID) error {
	if len(blobs) == 0 {
		return nil
	}
	surplus := wire.Request{Coded: &wire.Coded{Group: c.ID, Epoch: c.Epoch, Blobs: blobs}}
	for _, holder := range holdersOf(c, record.Copy) {
		if holder != h.Peers.Self {
			h.Peers.Send(holder, surplus, putTimeout, func(*wire.Reply, error) {})
		}
	}
	_, err := h.courier.call(h.Peers.Self, surplus, putTimeout)
	return err
}

// dropCoded is rule B9(a). A surplus copy is not dead, so nothing remembers the drop, and repair may bring the copy
// back. coder is zero if this server has coded the blobs.
//
// The drop would be safe under a later epoch too. But a fault may have begun that one, and then the copy is worth
// keeping.
func (h *Holder) dropCoded(coder config.ServerID, q *wire.Coded) *wire.Reply {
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
	if coder != 0 {
		h.standBack(q.Group)
	}
	return replyTo(h.Pieces.Drop(q.Blobs...).Wait())
}
