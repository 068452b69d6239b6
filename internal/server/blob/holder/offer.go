package holder

import (
	"errors"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/pace"
)

// offerSalvaged gives the holders of salvaged groups the pieces that this server has, though it is no member (rule D4).
// Such a group has completed on two faults, so these may be the only ones. The caller holds mu.
func (h *Holder) offerSalvaged() {
	cfg := h.Peers.Feed.Current()
	var groups []*config.Group
	for _, id := range h.Pieces.Groups() {
		if c := cfg.Group(id); c != nil && c.Salvaged && !c.HasMember(h.Peers.Self) {
			groups = append(groups, c)
		}
	}
	if len(groups) == 0 {
		return
	}
	h.runAlone(&h.offering, func() {
		for _, c := range groups {
			if err := h.offer(c); err != nil {
				h.Log.Debug("the pieces of a salvaged group stay for now", "group", c.ID, "error", err)
			}
		}
	})
}

// offer drops each piece once every holder has synced it, or knows that it is dead.
func (h *Holder) offer(c *config.Group) error {
	for after := (record.BlobID{}); !h.Tasks.Stopped(); {
		page, err := h.Pieces.List(c.ID, after, h.Page)
		if err != nil || len(page) == 0 {
			return err
		}
		ids := make([]record.BlobID, len(page))
		for i, e := range page {
			ids[i] = e.ID
		}
		for _, holder := range c.Holders {
			if err := h.offerTo(holder, c.Epoch, ids); err != nil {
				return err
			}
		}
		if err := h.dropOffered(c, ids); err != nil {
			return err
		}
		after = ids[len(ids)-1]
	}
	return nil
}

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
	reply, err := h.Peers.Call(holder, put, fetchTimeout)
	if reply != nil && reply.Status == wire.Absent {
		return nil // the holder has been told that it is dead
	}
	return err
}

// dropOffered checks rule B9(b) again, in one step with the drop: a slot may have come back since the offer.
func (h *Holder) dropOffered(c *config.Group, ids []record.BlobID) error {
	h.mu.Lock()
	if now := h.Peers.Feed.Current().Group(c.ID); now == nil || now.Epoch != c.Epoch {
		h.mu.Unlock()
		return errOldEpoch
	}
	dropped := h.Pieces.Drop(ids...)
	h.mu.Unlock()
	return dropped.Wait()
}
