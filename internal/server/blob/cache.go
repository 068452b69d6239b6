package blob

import (
	"github.com/maypok86/otter/v2"

	"baton.example/baton/internal/proto/record"
)

// cache holds the blobs that this server's clients read most. A blob never changes, so nothing in it goes stale:
// every read still asks the owners which blobs are the file. A nil cache holds nothing.
type cache struct {
	blobs *otter.Cache[record.BlobID, []byte]
}

func newCache(bytes uint64) *cache {
	if bytes == 0 {
		return nil
	}
	return &cache{otter.Must(&otter.Options[record.BlobID, []byte]{
		MaximumWeight: bytes,
		Weigher:       func(_ record.BlobID, data []byte) uint32 { return uint32(cap(data)) },
		Executor:      func(upkeep func()) { upkeep() },
	})}
}

// get returns the whole blob that an extent is part of, or nil.
func (c *cache) get(e Extent) (data []byte) {
	if c != nil && e.Cache {
		data, _ = c.blobs.GetIfPresent(e.Blob.ID)
	}
	return data
}

// put keeps an extent that is a whole blob.
func (c *cache) put(e Extent, data []byte) {
	if c != nil && e.Cache && int64(len(data)) == e.Blob.Size {
		c.blobs.Set(e.Blob.ID, data)
	}
}
