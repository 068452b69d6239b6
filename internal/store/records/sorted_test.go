package records

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/proto/record"
)

// The runs meet rows in memory and in tables, rows that a range delete hides, and keys of the same batch.
func TestSortedRunsMergeAsSingleEntriesDo(t *testing.T) {
	eachSeed(t, 6, func(t *testing.T, seed uint64) {
		r := started(t, seed, func(r *rig) { r.pebble = vfs.NewCrashableMem() })
		rng, model := r.rand(), reference{entries: map[record.Key]record.Entry{}}
		var keys []record.Key
		for n := range 5 * longestRun {
			keys = append(keys, key(n))
		}
		slices.SortFunc(keys, record.Key.Compare)
		for round := range 20 {
			var b Batch
			if rng.IntN(3) == 0 {
				b.RangeDeletes = []record.Span{{Bucket: keys[rng.IntN(len(keys))].Bucket, To: rng.Uint64()}}
			}
			for range 2 {
				for i := rng.IntN(len(keys)); i < len(keys); i += 1 + rng.IntN(3) {
					b.Merge = append(b.Merge, inlineEntry(keys[i], ballot(1+round+rng.IntN(4)), 10))
				}
			}
			r.must(r.wait(r.Submit(b)))
			model.submit(b)
			r.must(model.compare(r.Store, keys))
			if rng.IntN(3) == 0 {
				r.must(r.do(r.checkpoint))
			}
		}
	})
}
