package client

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	firstHedgeDelay = 50 * time.Millisecond // until something has been measured
	minHedgeDelay   = 10 * time.Millisecond
	maxHedgeDelay   = time.Second

	smallUpload = 64 << 10
	// hugeUpload is the size above which a late answer is no reason to send the body again.
	hugeUpload = 1 << 20
	// fewDeletes is the same for a DeleteObjects. It holds about as many keys as a server deletes at once.
	fewDeletes = 2 << 10
)

// hedging decides when an answer is late, by the kind of its request.
type hedging struct{ reads, listings, smallWrites, largeWrites latency }

// latency follows the time that one request in lateOneIn of some kind exceeds. A longer request raises that estimate by a
// step, and a shorter one lowers it by a part of a step. So a stall moves it no more than a request that is barely late.
// A lost update does no harm.
type latency struct{ late atomic.Int64 }

const (
	lateOneIn = 50
	// A step is this fraction of the estimate.
	stepDivisor = 10
)

func (l *latency) observe(took time.Duration) {
	late := l.hedgeDelay()
	step := late / stepDivisor
	if took > late {
		late += step
	} else {
		late -= step / lateOneIn
	}
	l.late.Store(int64(min(max(late, minHedgeDelay), maxHedgeDelay)))
}

func (l *latency) hedgeDelay() time.Duration {
	return cmp.Or(time.Duration(l.late.Load()), firstHedgeDelay)
}
