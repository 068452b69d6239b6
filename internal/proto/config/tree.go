package config

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"
	"github.com/tinylib/msgp/msgp"
)

// tree is an ordered map that a plain copy of a Config may share, since only edit gives the means to change it.
type tree[K cmp.Ordered, V any] struct {
	items btree.Map[K, V]
	owner Version // of the config that last edited it
}

// edit returns the map for c to change. Nobody else can see c yet. What c does not change stays shared with older configs.
func (t *tree[K, V]) edit(c *Config) *btree.Map[K, V] {
	if t.owner != c.Version {
		t.items, t.owner = *t.items.Copy(), c.Version
	}
	return &t.items
}

// Get returns zero for an unknown key.
func (t *tree[K, V]) Get(key K) V { v, _ := t.items.Get(key); return v }

func (t *tree[K, V]) Contains(key K) bool { _, ok := t.items.Get(key); return ok }
func (t *tree[K, V]) Len() int            { return t.items.Len() }
func (t *tree[K, V]) Keys() []K           { return t.items.Keys() }
func (t *tree[K, V]) Values() []V         { return t.items.Values() }

// From yields the values in order of key, from the given one on.
func (t *tree[K, V]) From(key K) iter.Seq[V] {
	return func(yield func(V) bool) { t.items.Ascend(key, func(_ K, v V) bool { return yield(v) }) }
}

// numberSet is a set that is encoded as a list.
type numberSet struct{ tree[uint64, struct{}] }

func (s *numberSet) insert(c *Config, n uint64) { s.edit(c).Set(n, struct{}{}) }

func (s *numberSet) Msgsize() int { return msgp.ArrayHeaderSize + s.Len()*msgp.Uint64Size }

func (s *numberSet) MarshalMsg(b []byte) ([]byte, error) { return appendNumbers(b, s.Keys()), nil }

func (s *numberSet) UnmarshalMsg(b []byte) ([]byte, error) {
	return readNumbers(b, func(n uint64) { s.items.Set(n, struct{}{}) })
}

func appendNumbers(b []byte, numbers []uint64) []byte {
	b = msgp.AppendArrayHeader(b, uint32(len(numbers)))
	for _, n := range numbers {
		b = msgp.AppendUint64(b, n)
	}
	return b
}

func readNumbers(b []byte, take func(uint64)) ([]byte, error) {
	count, b, err := msgp.ReadArrayHeaderBytes(b)
	for range count {
		var n uint64
		if n, b, err = msgp.ReadUint64Bytes(b); err != nil {
			break
		}
		take(n)
	}
	return b, err
}
