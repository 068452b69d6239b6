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

// recentDrops has the blobs that were dropped last.
// Nothing but space depends on it: a dead blob that comes back is garbage, which the sweep finds.
type recentDrops = recent[record.BlobID]

// recent has at least the last limit keys that were added, and at most twice as many.
type recent[K comparable] struct {
	limit        int
	newer, older map[K]struct{}
}

func (r *recent[K]) add(key K) {
	if r.newer == nil || len(r.newer) >= r.limit {
		r.older, r.newer = r.newer, map[K]struct{}{}
	}
	r.newer[key] = struct{}{}
}

func (r *recent[K]) remove(key K) {
	delete(r.newer, key)
	delete(r.older, key)
}

func (r *recent[K]) has(key K) bool {
	_, newer := r.newer[key]
	_, older := r.older[key]
	return newer || older
}
