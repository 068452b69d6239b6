package buffer

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	// PageSize is the alignment of every Buffer that Get returns, which is what direct I/O needs.
	PageSize = 4096
	// classBits gives sixteen sizes of block to each doubling, so that a block wastes at most a sixteenth.
	classBits = 4
	// A block that is up to one part in roomierShare larger does too, rather than fresh memory that has to be cleared.
	roomierShare = 4
)

// Pool hands out Buffers, and keeps some of the memory that comes back. It is safe for concurrent use.
// A nil Pool leaves all memory to the collector.
//
// The pool bounds only its idle memory. Memory in use is bounded by those who ask for it, each by its own budget.
type Pool struct {
	checker   *checker // nil outside tests
	idleLimit int64

	mu sync.Mutex
	// idle has the blocks of each size, in the order in which they were freed.
	idle  map[int][]*block
	freed uint64
	stats Stats
}

// Stats are a pool's figures, in bytes.
type Stats struct {
	Idle      int64 // waiting to be reused
	Reused    int64 // handed out again, in all
	Allocated int64 // taken from the heap, in all
}

// NewPool returns a pool that keeps up to idleBytes for reuse.
func NewPool(idleBytes int64) *Pool { return &Pool{idleLimit: idleBytes, idle: map[int][]*block{}} }

// Get returns n bytes that begin at a page. It never blocks.
// The bytes are not cleared, and may be another user's: the caller overwrites every one that it shows to anybody.
func (p *Pool) Get(n int) Buffer {
	if n == 0 {
		return Buffer{}
	}
	if p == nil {
		return Of(allocate(wholePages(n))[:n])
	}
	b := p.take(n)
	b.references.Store(1)
	return Buffer{b.memory[:n:n], b.newReference()}
}

// Scratch is Get for bytes that nobody keeps for long. Its blocks come in few sizes, so that many of one size are at
// hand, and are up to twice as large as they need be.
func (p *Pool) Scratch(n int) Buffer {
	if n == 0 {
		return Buffer{}
	}
	return p.Get(1<<bits.Len(uint(max(n-PageSize, 1)-1))+PageSize).Slice(0, n)
}

// Copy returns a Buffer with the same bytes as data.
func (p *Pool) Copy(data []byte) Buffer {
	b := p.Get(len(data))
	copy(b.data, data)
	return b
}

// Stats returns the pool's figures.
func (p *Pool) Stats() Stats {
	if p == nil {
		return Stats{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stats
}

func (p *Pool) take(n int) *block {
	size := blockSize(n)
	if p.checker != nil {
		return &block{memory: p.checker.allocate(size), pool: p}
	}
	if b := p.reuse(size); b != nil {
		return b
	}
	return &block{memory: allocate(size), pool: p}
}

// reuse returns a block of the least size that will do, or nil. The one that was freed last is the likeliest to be in
// a processor's cache.
func (p *Pool) reuse(least int) *block {
	p.mu.Lock()
	defer p.mu.Unlock()
	size := least
	for len(p.idle[size]) == 0 {
		if size = blockSize(size + 1); size > least+least/roomierShare {
			p.stats.Allocated += int64(least)
			return nil
		}
	}
	list := p.idle[size]
	last := len(list) - 1
	b := list[last]
	list[last] = nil
	p.idle[size] = list[:last]
	p.stats.Idle -= int64(size)
	p.stats.Reused += int64(size)
	return b
}

func (p *Pool) free(b *block) {
	if p.checker != nil {
		p.checker.spoil(b.memory)
		return
	}
	size := len(b.memory)
	if int64(size) > p.idleLimit {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.freed++
	b.idleSince = p.freed
	p.idle[size] = append(p.idle[size], b)
	p.stats.Idle += int64(size)
	for p.stats.Idle > p.idleLimit {
		p.dropOldest()
	}
}

// dropOldest leaves the block that has been idle longest to the collector. So the pool follows the sizes in demand.
func (p *Pool) dropOldest() {
	var oldest []*block
	for _, list := range p.idle {
		if len(list) > 0 && (oldest == nil || list[0].idleSince < oldest[0].idleSince) {
			oldest = list
		}
	}
	size := len(oldest[0].memory)
	oldest[0] = nil
	p.idle[size] = oldest[1:]
	p.stats.Idle -= int64(size)
}

func wholePages(n int) int { return (n + PageSize - 1) &^ (PageSize - 1) }

// blockSize returns the size of the block that holds n bytes. That is a round number and one page,
// since files have round sizes, and travel with a header or a seal.
func blockSize(n int) int {
	n = wholePages(n) - PageSize
	step := 1 << max(bits.Len(uint(n))-1-classBits, 0)
	return (n+step-1)&^(step-1) + PageSize
}

// allocate returns whole pages from the heap. Go aligns those by itself as a rule, but does not promise to.
func allocate(size int) []byte {
	memory := make([]byte, size)
	if toNextPage(memory) == 0 {
		return memory
	}
	memory = make([]byte, size+PageSize)
	return memory[toNextPage(memory):][:size:size]
}

func toNextPage(memory []byte) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % PageSize)
}
