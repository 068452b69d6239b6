package handover

import (
	"errors"
	"slices"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/owner"
	"baton.example/baton/internal/peers"
	"baton.example/baton/internal/wire"
)

// holdChunks bounds the work for one Hold, so that it is answered well within a coordinator's timeout.
const holdChunks = 32

// Hold stages blobs under a new window without the coordinator sending them (rule 3).
func (h *Handover) Hold(req *wire.Hold) *wire.Reply {
	holders := h.without(slices.Clone(req.Holders))
	reply, budget := &wire.Reply{}, holdChunks
	for _, b := range req.Blobs {
		missing, err := h.Store.Missing(req.Key, b)
		for ; err == nil && len(missing) > 0 && budget > 0; missing, budget = missing[1:], budget-1 {
			err = h.copyChunk(req.Key, b, missing[0], holders, config.Owners{})
		}
		if err != nil && !errors.Is(err, peers.ErrNoHolder) {
			return owner.Failure(err)
		}
		// Once the tag is raised, no sweep under this window takes the blob. So the count that follows stays true.
		retagged := h.Store.Retag(req.Key, b.ID, req.Tag)
		if err := retagged.Wait(); err != nil {
			return owner.Failure(err)
		}
		if missing, err = h.Store.Missing(req.Key, b); err != nil {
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
