package records

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// rangeDeletePause leaves the apply lock to the foreground between two pages of a range delete.
const rangeDeletePause = time.Millisecond

func (v *view) addRangeDelete(added rangeDelete) {
	list, _ := v.rangeDeletes.Get(added.Span.Bucket)
	v.rangeDeletes.Set(added.Span.Bucket, append(slices.Clip(list), added))
}

func (t *txn) addRangeDelete(v rangeDelete) {
	t.editView().addRangeDelete(v)
	t.clearSlices(v.rangeDeleteRow)
	t.put(rangeDeletes.number(v.number), &v.rangeDeleteRow)
}

// runRangeDeletes deletes the rows that range deletes hide, and then the range deletes. It takes the buckets in turn.
func (s *Store) runRangeDeletes() {
	for next := record.BucketID(0); !s.background.Stopped() && s.failed() == nil; {
		var list []rangeDelete
		s.view.Load().rangeDeletes.Ascend(next, func(_ record.BucketID, l []rangeDelete) bool {
			list = l
			return false
		})
		switch {
		case list != nil:
			s.carryOut(list)
			next = list[0].Span.Bucket + 1
		case next > 0:
			next = 0
		default:
			s.wakeRangeDeletes.Wait(env.Forever)
		}
	}
}

// carryOut does the oldest range deletes of one bucket in one pass. Rows that are written meanwhile are newer than these
// range deletes, so one pass is enough.
func (s *Store) carryOut(list []rangeDelete) {
	bucket := list[0].Span.Bucket
	for from := entries.number(uint64(bucket)); from != nil; {
		v, began := s.view.Load(), s.rt.Elapsed()
		var hidden []record.Key
		var err error
		from, err = scanPage(s.index, from, entries.bucketEnd(bucket), func(key []byte, r *entryRow) {
			if k, _ := parseKey(key); v.hides(k, r.Seq) {
				hidden = append(hidden, k)
			}
		})
		if s.checked(err) != nil {
			return
		}
		err = s.update(func(t *txn) {
			for _, k := range hidden {
				t.entry(k) // deletes it, if it is still hidden
			}
			if from == nil {
				t.removeRangeDeletes(list)
			}
		})
		if err != nil || !s.background.Sleep(rangeDeletePause+s.Pacer.Pause(pace.Chore, s.rt.Elapsed()-began)) {
			return
		}
	}
}

// removeRangeDeletes removes the oldest range deletes of a bucket.
func (t *txn) removeRangeDeletes(done []rangeDelete) {
	v, bucket := t.editView(), done[0].Span.Bucket
	if list, _ := v.rangeDeletes.Get(bucket); len(list) > len(done) {
		v.rangeDeletes.Set(bucket, list[len(done):])
	} else {
		v.rangeDeletes.Delete(bucket)
	}
	for _, d := range done {
		t.delete(rangeDeletes.number(d.number))
	}
}
