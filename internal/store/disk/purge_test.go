package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/check/remains"
)

func always() bool { return true }

func openReal(tb testing.TB, dir string) *pebbleIndex {
	index, err := OpenPebble(vfs.Default, dir, 1<<25, slog.New(slog.DiscardHandler), func(err error) { tb.Error(err) })
	must(tb, err)
	return index.(*pebbleIndex)
}

func change(tb testing.TB, index Index, f func(Txn)) {
	txn, err := index.Begin()
	must(tb, err)
	f(txn)
	must(tb, txn.Commit())
}

// Rows are set, replaced and deleted across flushes and restarts, so that they lie in every kind of place.
func TestPurgeLeavesNothingOfDeletedRows(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			dir, search, random := t.TempDir(), remains.New(seed), rand.New(rand.NewPCG(seed, 1))
			index := openReal(t, dir)
			defer func() { must(t, index.Close()) }()
			type row struct{ key, label string }
			var live []row
			for round := range 6 {
				for step := range 1 + random.IntN(300) {
					label := fmt.Sprint(round, "/", step)
					if i := random.IntN(2*len(live) + 1); i < len(live) {
						change(t, index, func(txn Txn) { txn.Delete([]byte(live[i].key)) })
						live = slices.Delete(live, i, i+1)
					} else {
						// Each round has a range of keys to itself, so that some tables overlap nothing.
						r := row{fmt.Sprint(round) + search.Name(label), label}
						change(t, index, func(txn Txn) { txn.Set([]byte(r.key), search.Content("replaced", 64)) })
						if random.IntN(50) == 0 {
							must(t, index.Flush())
						}
						change(t, index, func(txn Txn) { txn.Set([]byte(r.key), search.Content(label, 64)) })
						live = append(live, r)
					}
				}
				if random.IntN(3) == 0 {
					must(t, errors.Join(index.Flush(), index.Close()))
					index = openReal(t, dir)
				}
				must(t, index.Purge(always))
				found := searchIndex(t, index, search)
				for _, r := range live {
					if found[r.label] == nil {
						t.Errorf("the search misses the live row %s", r.label)
					}
					delete(found, r.label)
				}
				if len(found) > 0 {
					t.Fatalf("round %d left %v", round, found)
				}
			}
		})
	}
}

func searchIndex(t *testing.T, index *pebbleIndex, search *remains.Search) map[string][]string {
	index.db.TestOnlyWaitForCleaning()
	found, err := search.InDir(index.dir)
	must(t, err)
	return found
}

// Compacting is not enough here: Pebble moves the table down as it is, and names its only key in the manifest.
func TestPurgeRemovesALoneDeletion(t *testing.T) {
	search, index := remains.New(1), openReal(t, t.TempDir())
	defer func() { must(t, index.Close()) }()
	change(t, index, func(txn Txn) {
		for range 100 { // too many live rows for Pebble to rewrite the table of its own accord
			txn.Set([]byte("b"+search.Name("live")), nil)
		}
		txn.Delete([]byte("a" + search.Name("deleted")))
	})
	must(t, index.Flush())
	var kinds []string
	for _, path := range searchIndex(t, index, search)["deleted"] {
		kinds = append(kinds, strings.Trim(filepath.Base(path), "0123456789-."))
	}
	if !slices.Equal(kinds, []string{"sst", "MANIFEST"}) {
		t.Fatalf("before the purge, the name is in %v", kinds)
	}
	if err := index.Purge(func() bool { return false }); !errors.Is(err, ErrInterrupted) {
		t.Errorf("a purge that may not go on returned %v", err)
	}
	must(t, index.Purge(always))
	if found := searchIndex(t, index, search); found["deleted"] != nil || found["live"] == nil {
		t.Errorf("after the purge: %v", found)
	}
}

// BenchmarkPurge purges an index of b.N rows like those of files, once one row and once a hundredth have been deleted.
func BenchmarkPurge(b *testing.B) {
	index, err := OpenPebble(vfs.Default, b.TempDir(), 256<<20, slog.New(slog.DiscardHandler), func(err error) { b.Error(err) })
	must(b, err)
	defer func() { must(b, index.Close()) }()
	const batch = 1000
	key := func(n int) []byte { return fmt.Appendf(nil, "e%012d/%016x.png", n, uint64(n)*0x9e3779b97f4a7c15) }
	value, random := make([]byte, 160), rand.NewChaCha8([32]byte{})
	for from := 0; from < b.N; from += batch {
		change(b, index, func(txn Txn) {
			for n := from; n < min(from+batch, b.N); n++ {
				_, _ = random.Read(value[:80]) // it cannot fail
				txn.Set(key(n), value)
			}
		})
	}
	must(b, index.Purge(always))
	b.ReportMetric(float64(index.Size())/1e6, "MB-index")
	written := func() uint64 {
		total := index.(*pebbleIndex).db.Metrics().Total()
		return total.TableBytesCompacted
	}
	for name, stride := range map[string]int{"one": b.N, "hundredth": 100} {
		for from := stride / 3; from < b.N; from += batch * stride {
			change(b, index, func(txn Txn) {
				for n := from; n < min(from+batch*stride, b.N); n += stride {
					txn.Delete(key(n))
				}
			})
		}
		began, before := b.Elapsed(), written()
		must(b, index.Purge(always))
		b.ReportMetric((b.Elapsed() - began).Seconds(), "s-"+name)
		b.ReportMetric(float64(written()-before)/1e6, "MB-"+name)
	}
}
