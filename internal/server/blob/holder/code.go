package holder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// This file turns old copies into shards (rules B8 and B9a). One of the three holders of copies is a group's coder.
// It goes through its copies in their order of arrival, and sends the shards of each that is older than code-after.
// A holder's answer shows that it has synced the very shard that the coder has decoded. Once all have, the three copies go.
//
// The other two go through their copies in the same way, and wait at each until it has gone. If it stays, the coder's Coded message
// was lost, or the copy came late, or the coder has none. They then do the whole job themselves.

const (
	// codersLead is how long the other holders of a copy leave it to the coder, once they have its shard or it is next in line.
	codersLead = 10 * time.Second
	// codersPause follows a failure.
	codersPause = 4 * time.Second
	// firstCodingPage is small, since a coder that keeps up finds few copies that are old enough.
	firstCodingPage = 16
	// codedAtOnce is how many blobs of one group wait for a turn at a time.
	codedAtOnce = 8
)

// coder is how far this server has come with a group's copies. Holder.mu guards it.
type coder struct {
	// cursor is a position among its own arrivals. The copies before it have gone, or are too small to gain.
	cursor record.Position
	// oldest is when the copy at the cursor was stored, or zero if there is none.
	oldest time.Time
	// next is the last copy that was first in line and ready to be coded, and nextSince since when.
	next      record.BlobID
	nextSince time.Duration
	// head and pieces are what the group had when the last pass began.
	head   record.Position
	pieces int64
	intake intake

	running   bool
	restUntil time.Duration
}

// startCoding begins a pass if the group has changed, or a copy has become old enough. The caller holds mu.
func (h *Holder) startCoding(g *group, info *pieces.GroupInfo) {
	k := &g.coder
	if !g.config.IsWide() || !g.needs.Has(record.Copy) || g.silent || k.running || h.Runtime.Elapsed() < k.restUntil {
		return
	}
	if k.head != info.Head || k.pieces != info.Pieces || !k.oldest.IsZero() && h.isDue(g.config, k.oldest) && h.mayCode(g.config) {
		k.head, k.pieces = info.Head, info.Pieces
		h.runAlone(&k.running, func() { h.codeGroup(g) })
	}
}

// age is never negative, so a clock that has been put back a long way holds nothing up. Coding early is safe.
func (h *Holder) age(stored time.Time) time.Duration { return h.Runtime.Now().Sub(stored).Abs() }

// mayCode reports whether coding is likely to get to its end. Safety does not depend on it.
func (h *Holder) mayCode(c *config.Group) bool {
	cfg := h.Peers.Feed.Current()
	return cfg.Codes(c) && h.isSteady(c) && !slices.ContainsFunc(c.Holders, func(id config.ServerID) bool {
		return !h.takesShards(id) || slices.Contains(cfg.Excused(), id)
	})
}

// codeGroup waits for a random part of a tick, or all the server's groups would send their shards in one burst.
func (h *Holder) codeGroup(g *group) {
	h.Tasks.Sleep(time.Duration(h.Runtime.Uint64() % uint64(tick)))
	var err error
	for limit := min(firstCodingPage, h.Page); limit > 0 && err == nil && !h.Tasks.Stopped(); {
		limit, err = h.codePage(g, limit)
	}
	if err == nil {
		return
	}
	h.Log.Debug("coding is put off", "group", g.id, "error", err)
	h.mu.Lock()
	defer h.mu.Unlock()
	g.coder.head, g.coder.restUntil = record.Position{}, h.Runtime.Elapsed()+env.Jitter(h.Runtime, codersPause)
}

// codePage codes the copies among the next arrivals, unless one of them has to wait. It returns how many arrivals to take next, or 0.
func (h *Holder) codePage(g *group, limit int) (next int, _ error) {
	h.mu.Lock()
	c, cursor, ended := g.config, g.coder.cursor, g.ended
	h.mu.Unlock()
	if ended {
		return 0, nil
	}
	page, err := h.arrivalsSince(g.id, cursor, limit)
	if err != nil {
		return 0, err
	}
	var jobs []job
	codec, may := h.codecs.For(c.Code), h.mayCode(c)
	for i, id := range page.IDs {
		if id.IsShard() {
			continue
		}
		found, err := h.Pieces.LookUp(g.id, page.IDs[i:i+1])
		if err != nil {
			return 0, err
		}
		held := found[0]
		if !held.Held() || !codec.Gains(held.Size) {
			continue
		}
		ready := may && h.isDue(c, held.Stored)
		overlooked := len(jobs) == 0 && h.noteFirstInLine(g, id, held.Stored, ready) >= codersLead
		if !ready || !overlooked && !h.isMineToCode(c, id) {
			return i, nil
		}
		jobs = append(jobs, job{id, held.Size})
	}
	if err := h.codeAll(c, jobs); err != nil {
		return 0, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	g.unsaved = g.unsaved || cursor != page.Next
	g.coder.cursor = page.Next
	if !page.More {
		g.coder.oldest = time.Time{}
		return 0, nil
	}
	return min(2*limit, h.Page), nil
}

// noteFirstInLine returns how long the copy at the cursor has been ready to be coded.
func (h *Holder) noteFirstInLine(g *group, blob record.BlobID, stored time.Time, ready bool) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	k, now := &g.coder, h.Runtime.Elapsed()
	k.oldest = stored
	if !ready {
		blob = record.BlobID{}
	}
	if k.next != blob {
		k.next, k.nextSince = blob, now
	}
	return now - k.nextSince
}

// isMineToCode reports whether this server is the group's coder, or has had a shard beside its copy for a while.
func (h *Holder) isMineToCode(c *config.Group, blob record.BlobID) bool {
	slot := slices.Index(c.Holders, h.Peers.Self)
	if slot == int(c.ID%config.Copies) {
		return true
	}
	found, err := h.lookUp(c.ID, []record.BlobID{blob.Shard(slot)})
	return err == nil && found[0].Held() && h.age(found[0].Stored) >= codersLead
}

// job is a copy to be coded.
type job struct {
	blob record.BlobID
	size int
}

// codeAll returns nil once this server has none of the copies, but for those of dead blobs. It stops at the first failure.
func (h *Holder) codeAll(c *config.Group, jobs []job) error {
	var mu sync.Mutex
	var coded []record.BlobID
	failure := eachUntilFailure(h.Runtime, jobs, codedAtOnce, func(j job) error {
		s, err := h.codeBlob(c, j)
		if s.coded() {
			h.codedBlobs.Add(1)
			h.codedBytes.Add(int64(j.size))
			mu.Lock()
			defer mu.Unlock()
			coded = append(coded, j.blob)
		}
		return err
	})
	if len(coded) == 0 {
		return failure
	}
	surplus := wire.Request{Coded: &wire.Coded{Group: c.ID, Epoch: c.Epoch, Blobs: coded}}
	env.Each(h.Runtime, holdersOf(c, record.Copy), config.Copies, func(holder config.ServerID) {
		_, err := h.call(holder, surplus, fetchTimeout)
		if holder == h.Peers.Self {
			failure = cmp.Or(failure, err)
		}
	})
	return failure
}

// codeBlob takes a turn, sends a copy's shards, and returns what the holders' answers show. A blob that has gone is no failure.
func (h *Holder) codeBlob(c *config.Group, j job) (shown, error) {
	s, codec := shown{group: c, blob: j.blob}, h.codecs.For(c.Code)
	end, err := h.awaitShardRoom(c, codec.PieceSize(j.size))
	defer end()
	if err != nil {
		return s, err
	}
	defer h.Peers.Pacer.Turn(pace.Work{Class: pace.Upkeep, Bytes: int64(codec.Width() * codec.PieceSize(j.size))})()
	whole, err := h.Pieces.Get(j.blob)
	if errors.Is(err, pieces.ErrNotFound) || errors.Is(err, pieces.ErrCorrupt) {
		return s, nil // if mend brings it back, it arrives again
	} else if err != nil {
		return s, err
	}
	shards, err := codec.Encode(h.Runtime.Buffers(), j.blob, whole.Sums, whole.Data.Bytes())
	if err != nil {
		h.Log.Error("a blob keeps its copies, since this machine makes wrong shards", "blob", fmt.Sprintf("%x", j.blob[:]), "error", err)
		return s, err
	}
	slots := slices.Collect(config.Slots(1<<len(shards) - 1).All())
	outcomes := make([]error, len(slots))
	env.Each(h.Runtime, slots, len(slots), func(slot int) { outcomes[slot] = h.sendShard(c, shardPiece(j.blob, whole.Key, shards, slot)) })
	for slot, outcome := range outcomes {
		if errors.Is(outcome, errDropped) {
			return s, nil
		}
		if outcome == nil {
			s.by = append(s.by, answer{c.Holders[slot], record.ShardKind(slot).Set()})
		}
	}
	return s, cmp.Or(outcomes...)
}

// sendShard returns nil if the holder of the shard's slot has it under the epoch of c.
func (h *Holder) sendShard(c *config.Group, p pieces.Piece) error {
	put := wire.Request{PutShard: &wire.PutShard{Shard: p.ID, Epoch: c.Epoch, Key: p.Key, Sums: p.Sums}, Payload: p.Data}
	reply, err := h.call(holdersOf(c, p.ID.Kind())[0], put, fetchTimeout)
	if reply != nil && reply.Status == wire.Absent {
		return errDropped
	}
	if reply != nil && reply.Status == wire.Full {
		h.noteFullHolder()
	}
	return err
}

// putShard is the holder's half of rule B8. Its answer counts as that to a comparison, so it comes only under the epoch.
func (h *Holder) putShard(put *wire.PutShard, data buffer.Buffer) *wire.Reply {
	return replyTo(h.within(put.Shard.Group(), put.Epoch, func(c *config.Group) error {
		if !put.Shard.IsShard() || !h.hasSlotFor(c, put.Shard) {
			return errNoSlot
		}
		return h.store(pieces.Piece{ID: put.Shard, Key: put.Key, Sums: put.Sums, Data: data, FreesMore: true})
	}))
}

// storedShard is a shard that has been stored during the life of a group value. While Holder.newShards has it, the shard is synced,
// or dead, or listed as lost.
type storedShard struct {
	group *group
	id    record.BlobID
}

// storeShard is the store's Put for a shard. The caller has locked the blob.
func (h *Holder) storeShard(p pieces.Piece) error {
	stored := storedShard{id: p.ID}
	h.locked(func() { stored.group = h.group(p.ID.Group()) })
	if err := h.discardOther(p); err != nil {
		return err
	}
	if err := h.Pieces.Put(p); err != nil {
		return err
	}
	h.locked(func() { h.newShards.add(stored) })
	return nil
}

// discardOther makes room for a piece, if this server has other bytes under its id, or cannot read them.
// A new shard has just been decoded back to its blob, so the old one is wrong.
func (h *Holder) discardOther(p pieces.Piece) error {
	old, err := h.Pieces.Get(p.ID)
	switch {
	case errors.Is(err, pieces.ErrNotFound) || errors.Is(err, pieces.ErrCorrupt):
		return nil
	case errors.Is(err, pieces.ErrUnreadable):
	case err != nil || bytes.Equal(old.Data.Bytes(), p.Data.Bytes()):
		return err
	}
	if err := p.Sums.Check(p.ID, p.Data.Bytes()); err != nil {
		return err
	}
	h.Log.Error("replacing a piece that cannot be read, or has sound checksums and wrong bytes", "blob", fmt.Sprintf("%x", p.ID[:]))
	return h.Pieces.Discard(p.ID)
}

// dropCoded is rule B9(a). A surplus copy is not dead, so nothing remembers the drop, and repair may bring the copy back.
//
// The drop would be safe under a later epoch too. But a fault may have begun that one, and then the copy is worth keeping.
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
