package reclaim

import (
	"sync/atomic"
	"time"
)

// loopShare is the part of erase-within by which a loop may lag: its own eighth, and the eighth that is spare.
const loopShare = 4

// progress is how far the loops have come.
type progress struct {
	// Each of these is a time by the owner's NoteClock. The loop has done all that had fallen due before it.
	forgotten, tidied, swept atomic.Int64

	tested, noted, released atomic.Int64
}

func (p *progress) start(now time.Duration) {
	p.forgotten.Store(int64(now))
	p.tidied.Store(int64(now))
	p.swept.Store(int64(now))
}

// Late reports whether some loop lags by so much that deleted files may outlast erase-within.
// The record store says the same of notes that are left.
func (r *Reclaimer) Late() bool {
	done := time.Duration(min(r.progress.forgotten.Load(), r.progress.tidied.Load(), r.progress.swept.Load()))
	return r.Owner.NoteClock()-done > r.Feed.Current().Settings.EraseDeadline()/loopShare
}

// Stats are totals since the start, but for SweepLag.
type Stats struct {
	// Tested counts the pieces that the sweep has tested, and Noted those that it has not found live.
	Tested, Noted int64
	// Released counts the blobs that every member has dropped at this server's word.
	Released int64
	// SweepLag is for how long the first pass has had work without catching up.
	SweepLag time.Duration
}

// Stats does not block.
func (r *Reclaimer) Stats() Stats {
	p := &r.progress
	return Stats{p.tested.Load(), p.noted.Load(), p.released.Load(), r.Owner.NoteClock() - time.Duration(p.swept.Load())}
}
