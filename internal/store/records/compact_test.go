package records

import (
	"testing"
	"time"
)

// The first segment counts a byte that nothing points to, so it looks the best to compact, and can never be emptied.
func TestASegmentThatCannotBeCompactedHoldsUpNoOther(t *testing.T) {
	r := started(t, 1)
	files := r.fill(200, 500)
	r.must(r.update(func(*txn) {
		id := segmentOf(journalLane, 1)
		row, _ := r.segments.Get(id)
		row.Live++
		r.segments.Set(id, row)
	}))
	full := r.space.logBytes.Load()
	for n := range files {
		if n%5 != 0 {
			r.must(r.do(func() error { return replace(r.Store, tombstone(key(n), ballot(2))) }))
		}
	}
	r.idle(time.Minute)
	if left := r.space.logBytes.Load(); left > full/2 {
		t.Errorf("a fifth of the files is left, and %d bytes of %d", left, full)
	}
}
