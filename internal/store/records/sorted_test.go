package records

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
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

// Some keys are written again with the range delete, and all have been in the cache of rows.
func TestARangeDeleteTakesNoRowBetweenItsOwn(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		r := started(t, seed, func(r *rig) { r.pebble = vfs.NewCrashableMem() })
		rng, model := r.rand(), reference{entries: map[record.Key]record.Entry{}}
		var keys []record.Key
		before, after := Batch{}, Batch{RangeDeletes: []record.Span{{Bucket: 1, To: math.MaxUint64}}}
		for n := range 5 * longestRun {
			keys = append(keys, record.Key{Bucket: 1, Name: fmt.Sprintf("%04d", n)})
			before.Merge = append(before.Merge, inlineEntry(keys[n], ballot(2), 10))
			if rng.IntN(20) == 0 {
				after.Merge = append(after.Merge, inlineEntry(keys[n], ballot(1), 10))
			}
		}
		for _, b := range []Batch{before, after} {
			r.must(r.wait(r.Submit(b)))
			model.submit(b)
			for r.Erasing(1) {
				r.must(r.do(func() error { env.Sleep(r.rt, rangeDeletePause); return nil }))
			}
			r.must(model.compare(r.Store, keys))
		}
		if files, _ := r.Size(1); files != int64(len(after.Merge)) {
			t.Errorf("the bucket counts %d files of %d", files, len(after.Merge))
		}
	})
}
