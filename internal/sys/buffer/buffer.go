// Package buffer is the memory that holds file bytes. It is counted, so that it can be reused.
//
// The rule of ownership is that arguments are lent, and results are given:
//   - A function that keeps a Buffer after it returns takes a reference of its own, with Share.
//   - Whoever gets a Buffer as a result calls Release, or returns it in turn.
//   - The bytes are written before the first Share, and never after it.
//
// A forgotten Release costs only a reuse, since the collector frees the memory and nothing waits for it.
// A Release that comes too soon could show one user's bytes to another. A checked pool finds both mistakes.
package buffer

import (
	"sync/atomic"

	"baton.example/baton/internal/sys/assert"
)

// Buffer is a view of some bytes, and one reference to their memory. A copy of a Buffer is the same reference.
// The zero Buffer is empty.
type Buffer struct {
	data []byte
	ref  *reference // nil if the memory is the collector's
}

// reference is a thing of its own, and not just a count, so that one owner's mistake cannot free another's bytes.
type reference struct {
	block    *block
	released atomic.Bool
	origin   *origin // nil unless the pool is checked
}

// block is memory from a pool.
type block struct {
	memory     []byte
	pool       *Pool
	references atomic.Int32
	idleSince  uint64 // the pool's count of freed blocks, when this one was freed
}

// Of wraps memory that is never reused. Share and Release then do nothing.
func Of(data []byte) Buffer { return Buffer{data: data[:len(data):len(data)]} }

// Len returns the number of bytes in view. It may be called after Release.
func (b Buffer) Len() int { return len(b.data) }

// Bytes returns the bytes in view, which are valid until Release. The slice has no room beyond them.
func (b Buffer) Bytes() []byte {
	b.assertHeld()
	return b.data
}

// Slice returns a narrower view under the same reference.
func (b Buffer) Slice(from, to int) Buffer { return Buffer{b.data[from:to:to], b.ref} }

// Footprint returns how much memory the Buffer keeps from being reused.
func (b Buffer) Footprint() int {
	if b.ref == nil {
		return len(b.data)
	}
	return len(b.ref.block.memory)
}

// Share returns the same view under a new reference, which needs a Release of its own.
func (b Buffer) Share() Buffer {
	if b.ref == nil {
		return b
	}
	b.assertHeld()
	assert.True(b.ref.block.references.Add(1) > 1, "a buffer is not shared while it is being released")
	return Buffer{b.data, b.ref.block.newReference()}
}

// Release ends the reference. The last one to end gives the memory back to its pool.
func (b Buffer) Release() {
	if b.ref == nil {
		return
	}
	block := b.ref.block
	if b.ref.released.Swap(true) {
		assert.True(b.ref.origin == nil, "a buffer is released once")
		return
	}
	if b.ref.origin != nil {
		block.pool.checker.forget(b.ref)
	}
	if block.references.Add(-1) == 0 {
		block.pool.free(block)
	}
}

func (b Buffer) assertHeld() {
	assert.True(b.ref == nil || !b.ref.released.Load(), "a buffer is not used after its release")
}

func (b *block) newReference() *reference {
	ref := &reference{block: b}
	if b.pool.checker != nil {
		b.pool.checker.note(ref)
	}
	return ref
}
