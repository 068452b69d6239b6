package records

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

func TestSpansAreCountedExactlyThroughWritesAndRangeDeletes(t *testing.T) {
	const files, quarter = 3 * firstPages * pageRows, 1 << 62
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		r := started(t, seed, func(r *rig) { r.tuning.SegmentSize = 1 << 20 })
		random := r.rand()
		var first []record.Entry
		for i := range files {
			first = append(first, inlineEntry(key(i), ballot(1), 1+i%9))
		}
		r.must(r.wait(r.Submit(Batch{Merge: first})))
		span := func(i uint64) record.Span { return record.Span{Bucket: 1, From: i * quarter, To: (i+1)*quarter - 1} }
		r.CountBySlices(1)
		if _, known := r.CountOf(span(0)); known {
			t.Fatal("there is a count before the scan has ended")
		}
		for i := range 400 {
			e := inlineEntry(key(random.IntN(2*files)), ballot(2+i), 1+random.IntN(99))
			if i%3 == 0 {
				e = tombstone(e.Key, e.Record.Ballot)
			}
			b := Batch{Commit: &e}
			if i == 5 || i == 390 {
				b.RangeDeletes = []record.Span{span(uint64(i % 4))}
			}
			r.must(r.wait(r.Submit(b)))
			r.idle(time.Duration(random.IntN(i+1)) * 10 * time.Microsecond)
		}
		for range 2 { // while the last range delete is being carried out, and afterwards
			for i := range uint64(4) {
				var want Count
				r.must(r.Entries(record.Key{Bucket: 1}, func(e *record.Entry) bool {
					if span(i).Has(e.Key) {
						want.add(sizeOf(e.Key, &e.Record), +1)
					}
					return true
				}))
				if got, known := r.CountOf(span(i)); !known || got != want || want.Files == 0 && i != 2 {
					t.Fatalf("quarter %d has %+v, and is counted as %+v (known: %v)", i, want, got, known)
				}
			}
			r.idle(time.Minute)
		}
		if _, known := r.CountOf(record.Span{Bucket: 1, To: 1<<(sliceShift-1) - 1}); known {
			t.Error("half of a slice has a count")
		}
	})
}

func TestEveryRouteOfEveryBucketHasACount(t *testing.T) {
	const buckets, width = 2500, 1 << 64 / config.MaxBucketRoutes
	r := started(t, 1, func(r *rig) { r.tuning.SegmentSize = 1 << 20 })
	var files []record.Entry
	for id := range record.BucketID(buckets) {
		files = append(files, inlineEntry(record.Key{Bucket: id + 1, Name: "f"}, ballot(1), 7))
	}
	r.must(r.wait(r.Submit(Batch{Merge: files})))
	for _, f := range files {
		r.CountBySlices(f.Key.Bucket)
	}
	from := record.Hash("f") / width * width
	for _, f := range files {
		got, known := r.CountOf(record.Span{Bucket: f.Key.Bucket, From: from, To: from + width - 1})
		if want := (Count{Files: 1, Bytes: 7}); !known || got != want {
			t.Fatalf("the narrowest route of bucket %d has %+v, and is counted as %+v (known: %v)", f.Key.Bucket, want, got, known)
		}
	}
}
