// Package idmap is an ordered map for ids that a counter gave out.
//
// It is a radix tree, so a lookup indexes a few arrays. A B-tree searches each node, and with tens of thousands of
// routes most steps of that search miss the processor's cache. Random ids would take 7 KiB each: use a B-tree for them.
package idmap

import (
	"iter"
	"math/bits"
)

const (
	digitBits = 5
	fanOut    = 1 << digitBits
)

// ID is a key.
type ID interface{ ~uint32 | ~uint64 }

// Map maps ids to pointers. The zero Map is empty. Any number of goroutines may read one that none is changing.
type Map[K ID, T any] struct {
	root   *node
	levels int // how many digits of an id the tree tells apart
	count  int
	// generation marks the nodes that this map may change in place. It shares the others with the maps before it.
	generation uint64
}

// node is never empty. Each slot is nil, or has a *T at the lowest level and a *node above that.
type node struct {
	slots      [fanOut]any
	generation uint64
}

func digit(id uint64, level int) uint64 { return id >> (uint(level) * digitBits) % fanOut }

func (m *Map[K, T]) reaches(id K) bool { return bits.Len64(uint64(id)|1) <= m.levels*digitBits }

// Len returns the number of ids.
func (m *Map[K, T]) Len() int { return m.count }

// Get returns nil for an unknown id.
func (m *Map[K, T]) Get(id K) *T {
	if !m.reaches(id) {
		return nil
	}
	n := m.root
	for level := m.levels - 1; level > 0 && n != nil; level-- {
		n, _ = n.slots[digit(uint64(id), level)].(*node)
	}
	if n == nil {
		return nil
	}
	value, _ := n.slots[digit(uint64(id), 0)].(*T)
	return value
}

// Fork returns a map with the same contents, at no cost. From then on only forks may change, and m may not.
func (m *Map[K, T]) Fork() Map[K, T] { return Map[K, T]{m.root, m.levels, m.count, m.generation + 1} }

// Set takes a value that is not nil, and returns the one that it replaces.
func (m *Map[K, T]) Set(id K, value *T) (old *T, replaced bool) {
	old = m.Get(id)
	if old == nil {
		m.count++
	}
	for ; !m.reaches(id); m.levels++ {
		if m.root != nil {
			m.root = &node{[fanOut]any{m.root}, m.generation}
		}
	}
	m.root, _ = m.put(m.root, m.levels-1, uint64(id), value).(*node)
	return old, old != nil
}

// Delete returns the value that the id had.
func (m *Map[K, T]) Delete(id K) (old *T, had bool) {
	old = m.Get(id)
	if old != nil {
		m.count--
		m.root, _ = m.put(m.root, m.levels-1, uint64(id), nil).(*node)
	}
	return old, old != nil
}

// put stores a value, or nil, under n. It returns what the slot that led to n must have from now on.
func (m *Map[K, T]) put(n *node, level int, id uint64, value any) any {
	if n == nil {
		n = &node{generation: m.generation}
	} else if n.generation != m.generation {
		n = &node{n.slots, m.generation}
	}
	slot := &n.slots[digit(id, level)]
	if level > 0 {
		child, _ := (*slot).(*node)
		value = m.put(child, level-1, id, value)
	}
	*slot = value
	if value == nil && n.slots == [fanOut]any{} {
		return nil
	}
	return n
}

// From yields the ids and their values in order, from the given id on.
func (m *Map[K, T]) From(first K) iter.Seq2[K, *T] {
	return func(yield func(K, *T) bool) {
		if m.root != nil {
			walk(m.root, m.levels-1, 0, uint64(first), yield)
		}
	}
}

// Scan yields every id and its value, in order.
func (m *Map[K, T]) Scan(yield func(K, *T) bool) { m.From(0)(yield) }

// walk visits the ids under n, whose higher digits are prefix. It reports whether yield wants more.
func walk[K ID, T any](n *node, level int, prefix, first uint64, yield func(K, *T) bool) bool {
	for i, slot := range &n.slots {
		id := prefix<<digitBits | uint64(i)
		switch {
		case slot == nil || id < first>>(level*digitBits):
		case level == 0 && !yield(K(id), slot.(*T)):
			return false
		case level > 0 && !walk(slot.(*node), level-1, id, first, yield):
			return false
		}
	}
	return true
}

// Keys returns the ids in order.
func (m *Map[K, T]) Keys() []K {
	ids := make([]K, 0, m.count)
	for id := range m.Scan {
		ids = append(ids, id)
	}
	return ids
}

// Values returns the values in order of id.
func (m *Map[K, T]) Values() []*T {
	values := make([]*T, 0, m.count)
	for _, value := range m.Scan {
		values = append(values, value)
	}
	return values
}
