package blob

import (
	"github.com/maypok86/otter/v2"

	"baton.example/baton/internal/proto/record"
)

// cache holds the blobs that this server's clients read most. A blob never changes, so nothing in it goes stale:
// every read still asks the owners which blobs are the file. A nil cache holds nothing.
type cache struct {
	blobs *otter.Cache[record.BlobID, []byte]
	// ranges counts the recent reads of a range of each coded blob.
	ranges *otter.Cache[record.BlobID, int]
}

const (
	// popularAfter is how many ranges of a coded blob are read before the next read takes all of it, for the cache.
	popularAfter  = 2
	countedRanges = 1 << 14
)

func newCache(bytes uint64) *cache {
	if bytes == 0 {
		return nil
	}
	return &cache{otter.Must(&otter.Options[record.BlobID, []byte]{
		MaximumWeight: bytes,
		Weigher:       func(_ record.BlobID, data []byte) uint32 { return uint32(cap(data)) },
		Executor:      func(upkeep func()) { upkeep() },
	}), otter.Must(&otter.Options[record.BlobID, int]{MaximumSize: countedRanges, Executor: func(upkeep func()) { upkeep() }})}
}

// wantsWhole counts a read of a range, and reports whether the blob has become popular enough to be cached whole.
func (c *cache) wantsWhole(e Extent) bool {
	if c == nil || !e.Cache {
		return false
	}
	earlier, _ := c.ranges.GetIfPresent(e.Blob.ID)
	// The count then starts again, or a blob that the cache does not admit would be read whole every time.
	c.ranges.Set(e.Blob.ID, (earlier+1)%(popularAfter+1))
	return earlier == popularAfter
}

// get returns the whole blob that an extent is part of, or nil.
func (c *cache) get(e Extent) (data []byte) {
	if c != nil && e.Cache {
		data, _ = c.blobs.GetIfPresent(e.Blob.ID)
	}
	return data
}

// put keeps data if it is the whole blob of an extent.
func (c *cache) put(e Extent, data []byte) {
	if c != nil && e.Cache && int64(len(data)) == e.Blob.Size {
		c.blobs.Set(e.Blob.ID, data)
	}
}
