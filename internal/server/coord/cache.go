package coord

import (
	"github.com/maypok86/otter/v2"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/peers"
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

// get returns the whole chunk that a piece is part of, or nil.
func (c *chunkCache) get(p peers.Piece) (data []byte) {
	if c != nil && p.Blob.Size <= cachedBlobBytes {
		data, _ = c.chunks.GetIfPresent(chunkID{p.Blob.ID, p.Index})
	}
	return data
}

// put keeps a piece that is a whole chunk.
func (c *chunkCache) put(p peers.Piece, data []byte) {
	if c != nil && p.Blob.Size <= cachedBlobBytes && p == peers.WholeChunk(p.Key, p.Blob, p.Index) {
		c.chunks.Set(chunkID{p.Blob.ID, p.Index}, data)
	}
}
