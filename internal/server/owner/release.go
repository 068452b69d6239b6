package owner

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// keptReleases is how many releases are remembered. A release can overtake the last copies of its blob's chunks.
const keptReleases = 1024

// Release drops a blob that no record names or ever will.
func (o *Owner) Release(r *wire.Release) *wire.Reply {
	o.stagingMu.Lock()
	o.released = append(o.released[max(0, len(o.released)+1-keptReleases):], r.Blob)
	o.stagingMu.Unlock()
	if err := o.Store.Discard(r.Key, r.Blob); err != nil {
		return Failure(err)
	}
	return &wire.Reply{}
}

// discardIfReleased follows the write of a chunk.
func (o *Owner) discardIfReleased(k record.Key, id record.BlobID) error {
	o.stagingMu.Lock()
	released := slices.Contains(o.released, id)
	o.stagingMu.Unlock()
	if !released {
		return nil
	}
	return o.Store.Discard(k, id)
}
