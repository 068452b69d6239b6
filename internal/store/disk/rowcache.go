package disk

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

const (
	// CachedRowBytes is what each row takes in the cache of CacheRows.
	CachedRowBytes = 512
	// slotBytes is the room in that for a key and its value. A longer row is not cached.
	slotBytes = CachedRowBytes - 20
)

// rowCache is an index that keeps recently used rows at hand, absent ones too. It shows exactly what the index
// under it would. Each row has one slot, by its hash, and the slots hold no pointers for the collector to follow.
type rowCache struct {
	Index
	wanted func(key []byte) bool
	slots  []slot
	// written is what the open transaction has set or deleted, in order, and the bytes that those rows point into.
	written []writtenRow
	arena   []byte
}

type slot struct {
	mu sync.Mutex
	// turn grows whenever a write to the slot begins or ends, so that a reader does not fill it with what it read before.
	turn     uint32
	writing  bool // no reader fills it until the transaction ends
	found    bool
	keyLen   uint16 // 0 if it is empty
	valueLen uint16
	data     [slotBytes]byte
}

type writtenRow struct {
	slot       *slot
	key, value []byte
	found      bool
}

// CacheRows puts a cache of so many rows in front of an index, for the keys that are wanted.
// DeleteRange passes the cache by, so a wanted key that it has deleted must never be read again.
func CacheRows(index Index, rows int64, wanted func(key []byte) bool) Index {
	return &rowCache{Index: index, wanted: wanted, slots: make([]slot, rows)}
}

// slot returns nil for a key that is not wanted.
func (c *rowCache) slot(key []byte) *slot {
	if !c.wanted(key) {
		return nil
	}
	return &c.slots[xxhash.Sum64(key)%uint64(len(c.slots))]
}

// fill needs the slot's lock.
func (s *slot) fill(key, value []byte, found bool) {
	if len(key)+len(value) <= slotBytes {
		copy(s.data[copy(s.data[:], key):], value)
		s.keyLen, s.valueLen, s.found = uint16(len(key)), uint16(len(value)), found
	}
}

func (c *rowCache) Get(key []byte, use func([]byte)) error { return c.get(c.Index, key, use) }

// get serves a transaction's reads as well: a row that it has written is not in its slot.
func (c *rowCache) get(from Rows, key []byte, use func([]byte)) error {
	s := c.slot(key)
	if s == nil {
		return from.Get(key, use)
	}
	s.mu.Lock()
	if bytes.Equal(s.data[:s.keyLen], key) {
		defer s.mu.Unlock()
		if s.found {
			use(s.data[s.keyLen:][:s.valueLen])
		}
		return nil
	}
	turn, found := s.turn, false
	s.mu.Unlock()
	keep := func(value []byte) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.turn == turn && !s.writing {
			s.fill(key, value, found)
		}
	}
	err := from.Get(key, func(value []byte) {
		found = true
		keep(value)
		use(value)
	})
	if err == nil && !found {
		keep(nil)
	}
	return err
}

func (c *rowCache) Begin() (Txn, error) {
	t, err := c.Index.Begin()
	return cachedTxn{t, c}, err
}

type cachedTxn struct {
	Txn
	cache *rowCache
}

func (t cachedTxn) Get(key []byte, use func([]byte)) error { return t.cache.get(t.Txn, key, use) }

func (t cachedTxn) Set(key, value []byte) {
	t.cache.beginWrite(key, value, true)
	t.Txn.Set(key, value)
}

func (t cachedTxn) Delete(key []byte) {
	t.cache.beginWrite(key, nil, false)
	t.Txn.Delete(key)
}

func (t cachedTxn) DeleteRun(keys [][]byte) {
	for _, key := range keys {
		t.cache.beginWrite(key, nil, false)
	}
	t.Txn.DeleteRun(keys)
}

func (t cachedTxn) Commit() error {
	err := t.Txn.Commit()
	t.cache.endWrites(err == nil)
	return err
}

func (t cachedTxn) Abort() {
	t.Txn.Abort()
	t.cache.endWrites(false)
}

// beginWrite leaves another key's row in the slot, so that copying a route does not push out the rows that requests read.
func (c *rowCache) beginWrite(key, value []byte, found bool) {
	s := c.slot(key)
	if s == nil {
		return
	}
	s.mu.Lock()
	s.turn, s.writing = s.turn+1, true
	if bytes.Equal(s.data[:s.keyLen], key) {
		s.keyLen = 0
	}
	s.mu.Unlock()
	at := len(c.arena)
	c.arena = append(append(c.arena, key...), value...)
	c.written = append(c.written, writtenRow{s, c.arena[at:][:len(key)], c.arena[at+len(key):], found})
}

// endWrites gives each empty slot the last row that was written to it.
func (c *rowCache) endWrites(committed bool) {
	for _, w := range slices.Backward(c.written) {
		s := w.slot
		s.mu.Lock()
		if s.writing && committed && s.keyLen == 0 {
			s.fill(w.key, w.value, w.found)
		}
		s.turn, s.writing = s.turn+1, false
		s.mu.Unlock()
	}
	clear(c.written)
	c.written, c.arena = c.written[:0], c.arena[:0]
}
