package holder

import (
	"errors"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/pace"
)

// This file is rule B9(b) for single pieces: a member drops the kinds that none of its slots has called for since the last
// complete epoch. A salvaged group has completed on too many faults, so such pieces may be the only ones. There, any server
// that has one first gives it to the holders whose slots call for it (rule D4).

// shedSurplus starts a task for the groups that have such pieces. The caller holds mu.
func (h *Holder) shedSurplus() {
	cfg := h.Peers.Feed.Current()
	var groups []*config.Group
	for _, id := range h.Pieces.Groups() {
		c := cfg.Group(id)
		bySlot := c != nil && (c.Salvaged || c.IsWide() && c.HasMember(h.Peers.Self))
		if bySlot && h.surplusKinds(c) != 0 && (c.Salvaged || !h.isAside(cfg, c)) {
			groups = append(groups, c)
		}
	}
	if len(groups) == 0 {
		return
	}
	h.runAlone(&h.shedding, func() {
		for _, c := range groups {
			for kind := range h.surplusKinds(c).All() {
				if err := h.shed(c, kind); err != nil {
					h.Log.Debug("surplus pieces stay for now", "group", c.ID, "kind", kind, "error", err)
				}
			}
		}
	})
}

func (h *Holder) surplusKinds(c *config.Group) record.PieceKinds {
	info, _ := h.Pieces.Group(c.ID) // a failed disk holds nothing
	return info.Kinds() &^ kindsFor(c, c.SlotsHeld(h.Peers.Self))
}

// shed drops a group's pieces of one kind, a page at a time. Their ids are a range.
func (h *Holder) shed(c *config.Group, kind record.PieceKind) error {
	for after := record.NewBlobID(c.ID, 0, 0).Piece(kind); !h.Tasks.Stopped(); {
		page, err := h.Pieces.List(c.ID, after, h.Page)
		var ids []record.BlobID
		for _, e := range page {
			if e.ID.Kind() == kind {
				ids = append(ids, e.ID)
			}
		}
		if err != nil || len(ids) == 0 {
			return err
		}
		if c.Salvaged {
			for _, holder := range holdersOf(c, kind) {
				if err := h.offerTo(holder, c.Epoch, ids); err != nil {
					return err
				}
			}
		}
		if err := h.dropShed(c, ids); err != nil {
			return err
		}
		after = ids[len(ids)-1]
	}
	return nil
}

// offerTo returns nil once the holder has synced each piece, or knows that it is dead.
func (h *Holder) offerTo(holder config.ServerID, epoch config.Epoch, ids []record.BlobID) error {
	reply, err := h.Peers.Call(holder, wire.Request{HasPieces: &wire.HasPieces{Blobs: ids}}, compareTimeout)
	if err != nil {
		return err
	}
	if len(reply.Has) != len(ids) {
		return errors.New("a holder has not answered for every piece")
	}
	for i, id := range ids {
		if reply.Has[i] {
			continue
		}
		if err := h.offerPiece(holder, epoch, id); err != nil {
			return err
		}
	}
	return nil
}

func (h *Holder) offerPiece(holder config.ServerID, epoch config.Epoch, id record.BlobID) error {
	defer h.Peers.Pacer.Turn(pace.Work{Class: pace.Repair, Bytes: record.MaxBlobSize, Peer: uint64(holder)})()
	p, err := h.Pieces.Get(id)
	if errors.Is(err, pieces.ErrNotFound) || errors.Is(err, pieces.ErrCorrupt) {
		return nil // there is nothing left to keep
	} else if err != nil {
		return err
	}
	put := wire.Request{PutCopy: &wire.PutCopy{Blob: id, Epoch: epoch, Key: p.Key, Sums: p.Sums}, Payload: p.Data}
	if id.IsShard() {
		put = wire.Request{PutShard: &wire.PutShard{Shard: id, Epoch: epoch, Key: p.Key, Sums: p.Sums}, Payload: p.Data}
	}
	reply, err := h.Peers.Call(holder, put, fetchTimeout)
	if reply != nil && reply.Status == wire.Absent {
		return nil // the holder has been told that it is dead
	}
	return err
}

// dropShed checks the epoch again, in one step with the drop, since a slot may have come back.
//
// The stored cursors go first. They may date from when this server had the slot, and would hold again if it came back.
func (h *Holder) dropShed(c *config.Group, ids []record.BlobID) error {
	h.mu.Lock()
	h.reconcile()
	if now := h.Peers.Feed.Current().Group(c.ID); now == nil || now.Epoch != c.Epoch {
		h.mu.Unlock()
		return errOldEpoch
	}
	done := h.Pieces.QueueValue(c.ID, nil)
	if done.Err() == nil {
		done = h.Pieces.Drop(ids...)
	}
	if g := h.group(c.ID); g != nil {
		g.unsaved = true
	}
	h.mu.Unlock()
	return done.Wait()
}
