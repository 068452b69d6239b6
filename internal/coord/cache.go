package coord

import (
	"github.com/maypok86/otter/v2"

	"baton.example/baton/internal/record"
)

// cachedBlobBytes is the size of the largest blob that is cached. Larger ones are streamed once, as a rule.
const cachedBlobBytes = 4 * record.ChunkSize

// chunkCache holds the chunks that this server's clients read most. A blob never changes, so nothing in it goes stale:
// every read still asks the owners which blob is the file. A nil chunkCache holds nothing.
type chunkCache struct{ chunks *otter.Cache[chunkID, []byte] }

type chunkID struct {
	blob  record.BlobID
	index uint32
}

func newChunkCache(bytes uint64) *chunkCache {
	if bytes == 0 {
		return nil
	}
	return &chunkCache{otter.Must(&otter.Options[chunkID, []byte]{
		MaximumWeight: bytes,
		Weigher:       func(_ chunkID, data []byte) uint32 { return uint32(cap(data)) },
		Executor:      func(upkeep func()) { upkeep() },
	})}
}

func (c *chunkCache) get(b record.Blob, index uint32) (data []byte) {
	if c != nil && b.Size <= cachedBlobBytes {
		data, _ = c.chunks.GetIfPresent(chunkID{b.ID, index})
	}
	return data
}

func (c *chunkCache) put(b record.Blob, index uint32, data []byte) {
	if c != nil && b.Size <= cachedBlobBytes {
		c.chunks.Set(chunkID{b.ID, index}, data)
	}
}
