package records

import (
	"bytes"
	"errors"
	"time"

	"baton.example/baton/internal/sys/env"
)

const (
	// scrubRate, in bytes a second, reads 30 TB in about three weeks.
	scrubRate = 16 << 20
	// scrubReadCost is what a read counts for beyond its bytes, which limits small ones to 1,000 a second.
	scrubReadCost = 16 << 10
	scrubRowCost  = 1 << 10
	scrubDelay    = time.Minute
	scrubPause    = 100 * time.Millisecond
)

// runScrubber reads every body, slowly, so that rot is noticed while peers still have good copies.
// A server may restart many times in one pass, so it starts soon after Open, from where it had got to.
func (s *Store) runScrubber() {
	pause := env.Jitter(s.rt, min(s.tuning.Scrub, scrubDelay))
	for s.background.Sleep(pause) {
		began := s.rt.Elapsed()
		if s.scrub() != nil {
			return
		}
		pause = max(s.tuning.Scrub-(s.rt.Elapsed()-began), scrubPause)
	}
}

// scrub goes on to the end of a pass. Its errors are those of the index.
func (s *Store) scrub() error {
	var from []byte
	err := s.checked(s.index.Get(scrubbed.start(), func(v []byte) { from = bytes.Clone(v) }))
	var owed int64
	pace := func(cost int64) bool {
		owed += cost
		if owed < scrubRate/int64(time.Second/scrubPause) {
			return true
		}
		rest := time.Duration(owed) * time.Second / scrubRate
		owed = 0
		return s.background.Sleep(rest)
	}
	for err == nil {
		var page []body
		if page, from, err = s.bodyPage(from); err != nil {
			return err
		}
		for _, p := range page {
			if _, err := s.readBody(p); err != nil && !IsBodyFault(err) && !errors.Is(err, errMoved) {
				s.log.Warn("the scrubber cannot read", "error", err)
			}
			if !pace(int64(p.place.Len) + scrubReadCost) {
				return nil
			}
		}
		err = s.update(func(t *txn) { t.setScrubCursor(from) })
		if from == nil || !pace(pageRows*scrubRowCost) {
			break
		}
	}
	return err
}

// setScrubCursor stores the first key from a place on that has a row, so that it never brings back a deleted name.
func (t *txn) setScrubCursor(from []byte) {
	var cursor []byte
	if len(from) > 0 {
		in := table(from[0])
		cursor = append(in.start(), 0xff) // above every bucket
		t.check(t.rows.Range(from, in.end())(func(key, _ []byte) bool {
			cursor = bytes.Clone(key)
			return false
		}))
	}
	t.set(scrubbed.start(), cursor)
}

// refreshScrubCursor moves the cursor on if the row that it names has been deleted.
func (t *txn) refreshScrubCursor() {
	var from []byte
	t.check(t.rows.Get(scrubbed.start(), func(v []byte) { from = bytes.Clone(v) }))
	t.setScrubCursor(from)
}
