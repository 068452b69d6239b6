package handover

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/server/peers"
)

// holdChunks bounds the work for one Hold, so that it is answered well within a coordinator's timeout.
const holdChunks = 32

// Hold stages blobs under a new window without the coordinator sending them (rule 3).
func (h *Handover) Hold(req *wire.Hold) *wire.Reply {
	holders := h.without(slices.Clone(req.Holders))
	reply, budget := &wire.Reply{}, holdChunks
	for _, b := range req.Blobs {
		missing, err := h.Owner.Chunks().Missing(req.Key, b)
		for ; err == nil && len(missing) > 0 && budget > 0; missing, budget = missing[1:], budget-1 {
			err = h.copyChunk(req.Key, b, missing[0], holders, config.Owners{})
		}
		if errors.Is(err, owner.ErrFull) && h.wantsBlob(req.Key, b) {
			continue
		}
		if err != nil && !errors.Is(err, peers.ErrNoHolder) {
			return owner.Failure(err)
		}
		// Once the tag is raised, no sweep under this window takes the blob. So the count that follows stays true.
		retagged := h.Owner.Chunks().Retag(req.Key, b.ID, req.Tag)
		if err := retagged.Wait(); err != nil {
			return owner.Failure(err)
		}
		if missing, err = h.Owner.Chunks().Missing(req.Key, b); err != nil {
			return owner.Failure(err)
		}
		if retagged.Refused() {
			reply.Missing += b.Chunks()
		} else {
			reply.Missing += uint32(len(missing))
		}
	}
	return reply
}

// wantsBlob reports whether this server's own record names a blob. A full server need not fetch such a blob for the
// record to be committed again: its bytes were on two servers when it was first sent, and the want that it has left
// here keeps the floor, and so those servers, in place.
func (h *Handover) wantsBlob(k record.Key, b record.Blob) bool {
	e, err := h.Owner.LocalEntry(k, false)
	return err == nil && slices.Contains(e.Record.OldBlobs, b)
}
