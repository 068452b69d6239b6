package disk

import (
	"encoding/binary"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Three keys fight over two slots while a writer counts up in each, twice in every transaction. No reader may see a
// number below one that has been committed or that it has seen, nor an odd one, which was overwritten before its commit.
func TestRowCacheNeverShowsAnOldRow(t *testing.T) {
	index, err := OpenPebble(vfs.NewMem(), "index", 1<<28, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	cache := CacheRows(index, 2, func([]byte) bool { return true })
	defer func() { must(t, cache.Close()) }()
	keys := [][]byte{[]byte("a"), []byte("b"), []byte("c")}
	number := func(rows Rows, key []byte) (n uint64) {
		if err := rows.Get(key, func(value []byte) { n = binary.BigEndian.Uint64(value) }); err != nil {
			t.Error(err)
		}
		return n
	}
	const last = 6000
	var shown atomic.Uint64
	var readers sync.WaitGroup
	defer readers.Wait()
	defer shown.Store(last)
	for _, key := range append(keys, keys...) {
		readers.Go(func() {
			for seen := uint64(0); shown.Load() < last; {
				least := max(seen, shown.Load())
				seen = number(cache, key)
				if seen < least && least < last || seen%2 == 1 {
					t.Errorf("read %d after %d", seen, least)
					return
				}
			}
		})
	}
	for n := uint64(2); n < last; n += 2 {
		txn, err := cache.Begin()
		must(t, err)
		for _, value := range []uint64{n - 1, n} {
			for _, key := range keys {
				txn.Set(key, binary.BigEndian.AppendUint64(nil, value))
				if got := number(txn, key); got != value {
					t.Errorf("a transaction read %d after writing %d", got, value)
				}
			}
		}
		must(t, txn.Commit())
		shown.Store(n)
	}
}
