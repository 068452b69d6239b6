package pieces

import (
	"math/bits"
	"sync/atomic"
)

// A read that misses the page cache costs half as much if it goes straight to the device. One that would have hit
// costs three times as much. journal/decisions/cold-reads-and-the-page-cache.md has the figures.
const (
	// One read in sampleEvery asks whether it misses, and goes through the cache. So the hottest pieces get there.
	sampleEvery = 16
	// Reads pass the cache by while leastMisses of the last 32 samples have missed.
	leastMisses = 20
)

// missRate follows how often one kind of read misses a disk's page cache.
type missRate struct {
	reads atomic.Uint32
	// samples has a bit for each of the latest, which is set for a miss. A race may lose one.
	samples atomic.Uint32
}

// missRates keeps apart the kinds of read that fare differently: copies are young, and shards old.
type missRates struct{ copies, shards, background missRate }

// isHigh counts a read, and reports whether it should pass the cache by. It calls misses if the read is a sample.
func (m *missRate) isHigh(misses func() bool) bool {
	if m.reads.Add(1)%sampleEvery != 0 {
		return bits.OnesCount32(m.samples.Load()) >= leastMisses
	}
	var bit uint32
	if misses() {
		bit = 1
	}
	m.samples.Store(m.samples.Load()<<1 | bit)
	return false
}

// pathFor chooses how a piece is read. A direct read keeps writes from its file for as long as the device takes,
// so none begins while a put is queued.
func (v *volume) pathFor(r reading, row pieceRow) path {
	rate := &v.misses.background
	if r.forClient && r.id.IsShard() {
		rate = &v.misses.shards
	} else if r.forClient {
		rate = &v.misses.copies
	}
	high := rate.isHigh(func() bool {
		f, offset := v.data.locate(row.Extents[0].Start)
		return f.MissesCache(offset)
	})
	if high && !v.hasPuts() {
		return direct
	}
	return cached
}

func (v *volume) hasPuts() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.queue.bytes > 0 && v.rt.Elapsed() >= v.lingering.until
}
