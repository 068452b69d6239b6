package disk

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The even keys are present, and take a few times the cache.
func TestTheBottomLevelsFiltersAnswerForAbsentKeys(t *testing.T) {
	const rows, asked = 20_000, 1000
	index, err := OpenPebble(vfs.NewMem(), "index", 8<<20, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	defer func() { must(t, index.Close()) }()
	key, value := func(n int) []byte { return fmt.Appendf(nil, "%09d", n) }, make([]byte, 1000)
	txn, err := index.Begin()
	must(t, err)
	for n := range rows {
		_, _ = rand.Read(value) // it cannot fail
		txn.Set(key(2*n), value)
	}
	must(t, txn.Commit())
	must(t, index.Purge(func() bool { return true }))
	for n := range 2 * asked {
		found := false
		must(t, index.Get(key(n), func([]byte) { found = true }))
		if found != (n%2 == 0) {
			t.Fatalf("key %d is found: %t", n, found)
		}
	}
	if answered := index.(*pebbleIndex).db.Metrics().Filter.Hits; answered < asked*9/10 {
		t.Errorf("filters have answered for %d absent keys of %d", answered, asked)
	}
}
