package config

import (
	"fmt"
	"iter"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/sys/idmap"
)

// row is a pointer to a T that a table can hold.
type row[K, T any] interface {
	*T
	msgp.MarshalSizer
	msgp.Unmarshaler
	tableKey() K
}

// table has rows whose ids come from a counter. It is shared as a tree is, and encoded as the list of its rows.
type table[K idmap.ID, T any, R row[K, T]] struct {
	items idmap.Map[K, T]
	owner Version // of the config that last edited it
}

// edit is as for a tree.
func (t *table[K, T, R]) edit(c *Config) *idmap.Map[K, T] {
	if t.owner != c.Version {
		t.items, t.owner = t.items.Fork(), c.Version
	}
	return &t.items
}

// Get returns nil for an unknown id.
func (t *table[K, T, R]) Get(id K) *T { return t.items.Get(id) }

func (t *table[K, T, R]) Len() int     { return t.items.Len() }
func (t *table[K, T, R]) Keys() []K    { return t.items.Keys() }
func (t *table[K, T, R]) Values() []*T { return t.items.Values() }

// From yields the rows in order of id, from the given one on.
func (t *table[K, T, R]) From(id K) iter.Seq[R] {
	return func(yield func(R) bool) { t.items.From(id)(func(_ K, r *T) bool { return yield(r) }) }
}

func (t *table[K, T, R]) Msgsize() int { return sizeOfRows(t.From(0)) }

func (t *table[K, T, R]) MarshalMsg(b []byte) ([]byte, error) {
	return appendRows(b, t.Len(), t.From(0))
}

func (t *table[K, T, R]) UnmarshalMsg(b []byte) ([]byte, error) {
	return readRows[K, T, R](b, t.items.Set)
}

// sparseTable is a table for ids that are random.
type sparseTable[T any, R row[uint64, T]] struct{ tree[uint64, R] }

func (t *sparseTable[T, R]) Msgsize() int { return sizeOfRows(t.From(0)) }

func (t *sparseTable[T, R]) MarshalMsg(b []byte) ([]byte, error) {
	return appendRows(b, t.Len(), t.From(0))
}

func (t *sparseTable[T, R]) UnmarshalMsg(b []byte) ([]byte, error) {
	return readRows[uint64, T, R](b, func(id uint64, r *T) (*T, bool) { return t.items.Set(id, r) })
}

func sizeOfRows[R msgp.Sizer](rows iter.Seq[R]) int {
	size := msgp.ArrayHeaderSize
	for r := range rows {
		size += r.Msgsize()
	}
	return size
}

func appendRows[R msgp.Marshaler](b []byte, count int, rows iter.Seq[R]) (_ []byte, err error) {
	b = msgp.AppendArrayHeader(b, uint32(count))
	for r := range rows {
		if b, err = r.MarshalMsg(b); err != nil {
			break
		}
	}
	return b, err
}

func readRows[K, T any, R row[K, T]](b []byte, set func(K, *T) (old *T, replaced bool)) ([]byte, error) {
	count, b, err := msgp.ReadArrayHeaderBytes(b)
	for range count {
		r := R(new(T))
		if b, err = r.UnmarshalMsg(b); err != nil {
			break
		}
		if _, replaced := set(r.tableKey(), r); replaced {
			return b, fmt.Errorf("the id %v is used twice", r.tableKey())
		}
	}
	return b, err
}
