package records

import (
	"bytes"
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const (
	// rangeDeletePause leaves the apply lock to the foreground between two pages of a range delete.
	rangeDeletePause = time.Millisecond
	// runsPerPage makes such a page 256 rows in production, which hold the lock for about 0.3 ms.
	runsPerPage = 16
)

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
		began := s.rt.Elapsed()
		// This finds the page's end, and brings it into memory so that commits do not wait for the disk under the lock.
		var next []byte
		left, to := runsPerPage*s.tuning.shortestRun(), entries.bucketEnd(bucket)
		if s.checked(s.index.Range(from, to)(func(key, _ []byte) bool {
			left--
			if left < 0 {
				next = bytes.Clone(key)
				to = next
			}
			return next == nil
		})) != nil {
			return
		}
		err := s.update(func(t *txn) {
			t.deleteHidden(from, to)
			if next == nil {
				t.removeRangeDeletes(list)
			}
		})
		if err != nil || !s.background.Sleep(rangeDeletePause+s.Pacer.Pause(pace.Chore, s.rt.Elapsed()-began)) {
			return
		}
		from = next
	}
}

// deleteHidden deletes the entry rows in [from, to) that range deletes hide. Neighbours go as one range of the index,
// which spares its compactions a marker for each.
func (t *txn) deleteHidden(from, to []byte) {
	var run [][]byte
	endRun := func() {
		if len(run) >= t.s.tuning.shortestRun() {
			t.rows.DeleteRun(run)
			t.s.addUnflushed(unflushed{rows: int64(len(run))})
		} else {
			for _, key := range run {
				t.delete(key)
			}
		}
		run = run[:0]
	}
	t.check(scanRows(t.rows.Range(from, to), func(key []byte, r *entryRow) bool {
		if k, _ := parseKey(key); t.view.hides(k, r.Seq) {
			run = append(run, bytes.Clone(key))
			t.dropped(k, r)
		} else {
			endRun()
		}
		return true
	}))
	endRun()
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
