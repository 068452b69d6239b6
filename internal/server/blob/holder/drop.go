package holder

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// drop is the member's half of rule B4: every piece of the blobs goes. It may have overtaken a piece that is on its way,
// so it refuses those from now on, and waits for any that has reached the store.
func (h *Holder) drop(d *wire.Drop) *wire.Reply {
	if slices.ContainsFunc(d.Blobs, record.BlobID.IsShard) {
		return wire.Fail(errors.New("no record names a shard, so only a blob can be shown to be dead"))
	}
	var overtaken []*env.Latch
	h.mu.Lock()
	for _, id := range d.Blobs {
		h.dropped.add(id)
		if storing := h.storing[id]; storing != nil {
			overtaken = append(overtaken, storing)
		}
	}
	h.mu.Unlock()
	for _, storing := range overtaken {
		storing.Wait(h.Runtime, env.Forever)
	}
	var ids []record.BlobID
	for _, blob := range d.Blobs {
		ids = piecesOf(ids, blob, h.kindsHere(blob.Group()))
	}
	reply := replyTo(h.Pieces.Drop(ids...).Wait())
	reply.Room = h.Pieces.Room()
	reply.NoRoom = reply.Room < record.MaxBlobSize
	return reply
}

// wasDropped reports whether a piece's blob is known to be dead.
func (h *Holder) wasDropped(id record.BlobID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.dropped.has(id.Blob())
}

// recentDrops has at least the last limit blobs that were dropped, and at most twice as many.
// Nothing but space depends on it: a dead blob that comes back is garbage, which the sweep finds.
type recentDrops struct {
	limit        int
	newer, older map[record.BlobID]struct{}
}

func (r *recentDrops) add(id record.BlobID) {
	if r.newer == nil || len(r.newer) >= r.limit {
		r.older, r.newer = r.newer, map[record.BlobID]struct{}{}
	}
	r.newer[id] = struct{}{}
}

func (r *recentDrops) has(id record.BlobID) bool {
	_, newer := r.newer[id]
	_, older := r.older[id]
	return newer || older
}
