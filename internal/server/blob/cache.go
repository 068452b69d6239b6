package blob

import (
	"sync"

	"github.com/maypok86/otter/v2"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/buffer"
)

// cache holds the blobs that this server's clients read most. A blob never changes, so nothing in it goes stale:
// every read still asks the owners which blobs are the file. A nil cache holds nothing.
type cache struct {
	blobs *otter.Cache[Place, *cached]
	byID  sync.Map // record.BlobID to *cached, for the same entries
	// reads counts the recent reads of each blob that left it out of the cache: those of a range, and those by a pass.
	reads *otter.Cache[record.BlobID, int]
}

const (
	// popularAfter is how many such reads a blob has before the next takes all of it, for the cache.
	popularAfter = 2
	countedBlobs = 1 << 14
)

// Place is a position in a file, whichever blob is there now. It is the cache's key, so a new version takes over the memory
// and the popularity of the old one. Kept by id, a hot file's dead versions would fill the cache.
type Place struct {
	File record.Key
	// Number counts the full blobs from 1. It is 0 for a shorter last one, which is all that a holder can tell of it.
	Number int
}

func placeOf(k record.Key, index int, size int64) Place {
	if size < record.MaxBlobSize {
		return Place{k, 0}
	}
	return Place{k, index + 1}
}

// cached is a blob in the cache, which has references of its own to the memory in which the blob arrived.
type cached struct {
	place Place
	id    record.BlobID
	sums  record.Sums // nil unless its writer sent it to this server, as a holder; data is then one Buffer
	data  buffer.List

	// mu orders a reader that has just found the entry with its eviction.
	mu      sync.Mutex
	evicted bool
}

// share returns a range of the blob, or nil if it has left the cache.
func (b *cached) share(from, to int64) buffer.List {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.evicted {
		return nil
	}
	return b.data.Share(int(from), int(to))
}

func (b *cached) weight() (bytes uint32) {
	for _, part := range b.data {
		bytes += uint32(part.Footprint())
	}
	return bytes
}

func newCache(bytes uint64) *cache {
	if bytes == 0 {
		return nil
	}
	c := &cache{}
	c.blobs = otter.Must(&otter.Options[Place, *cached]{
		MaximumWeight:    bytes,
		Weigher:          func(_ Place, b *cached) uint32 { return b.weight() },
		OnAtomicDeletion: func(e otter.DeletionEvent[Place, *cached]) { c.forget(e.Value) },
		Executor:         func(upkeep func()) { upkeep() },
	})
	c.reads = otter.Must(&otter.Options[record.BlobID, int]{MaximumSize: countedBlobs, Executor: func(upkeep func()) { upkeep() }})
	return c
}

// forget follows each entry's eviction, replacement or removal.
func (c *cache) forget(b *cached) {
	c.byID.CompareAndDelete(b.id, b)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.evicted = true
	b.data.Release()
}

// keep takes over the entry's data.
func (c *cache) keep(b *cached) {
	c.byID.Store(b.id, b) // first, so that its eviction finds it there
	c.blobs.Set(b.place, b)
}

// find returns a blob by its id, or nil.
func (c *cache) find(id record.BlobID) *cached {
	entry, _ := c.byID.Load(id)
	b, _ := entry.(*cached)
	return b
}

// wantsWhole counts a read of a range or by a pass, and reports whether the blob has become popular enough to be cached whole.
func (c *cache) wantsWhole(e Extent) bool {
	if c == nil || !e.Cache {
		return false
	}
	earlier, _ := c.reads.GetIfPresent(e.Blob.ID)
	// The count then starts again, or a blob that the cache does not admit would be read whole every time.
	c.reads.Set(e.Blob.ID, (earlier+1)%(popularAfter+1))
	return earlier == popularAfter
}

// isPopular is wantsWhole with no effect.
func (c *cache) isPopular(e Extent) bool {
	if c == nil || !e.Cache {
		return false
	}
	earlier, _ := c.reads.GetIfPresent(e.Blob.ID)
	return earlier == popularAfter
}

// has is get with no effect.
func (c *cache) has(e Extent) bool { return c != nil && e.Cache && c.find(e.Blob.ID) != nil }

// get returns the bytes of an extent, or nil.
func (c *cache) get(e Extent) buffer.List {
	if c == nil || !e.Cache {
		return nil
	}
	if b, found := c.blobs.GetIfPresent(e.Place); found && b.id == e.Blob.ID {
		return b.share(e.From, e.To)
	}
	return nil
}

// put borrows data, and keeps it if it is the whole blob of an extent.
func (c *cache) put(e Extent, data buffer.List) {
	if c != nil && e.Cache && int64(data.Len()) == e.Blob.Size {
		c.keep(&cached{place: e.Place, id: e.Blob.ID, data: data.Share(0, data.Len())})
	}
}

// CachedBytes returns how much memory the cache of blobs holds.
func (c *Client) CachedBytes() int64 {
	if c.cache == nil {
		return 0
	}
	return int64(c.cache.blobs.WeightedSize())
}

// LimitCache changes the bound of the cache of blobs, if there is one, and evicts what no longer fits.
func (c *Client) LimitCache(bytes int64) {
	if c.cache != nil {
		c.cache.blobs.SetMaximum(uint64(bytes))
	}
}
