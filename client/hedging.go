package client

import (
	"sync/atomic"
	"time"
)

const (
	firstHedgeDelay = 50 * time.Millisecond // until something has been measured
	minHedgeDelay   = 10 * time.Millisecond
	maxHedgeDelay   = time.Second

	// One request in hedgeCost may be hedged, and hedgeBurst more at once.
	hedgeCost  = 10
	hedgeBurst = 100

	smallUpload = 64 << 10
	// hugeUpload is the size above which a late answer is no reason to send the body again.
	hugeUpload = 1 << 20
)

// hedging decides when an answer is late, and whether another attempt can be afforded.
// The bound keeps hedges from feeding the overload that causes them.
type hedging struct {
	reads, listings, smallWrites, largeWrites latency
	// debt rises by hedgeCost with each hedge, and falls by one with each request.
	debt atomic.Int64
	off  bool
}

func (h *hedging) earn() {
	if h.debt.Load() > 0 {
		h.debt.Add(-1)
	}
}

func (h *hedging) afford() bool {
	if h.off {
		return false
	}
	if h.debt.Add(hedgeCost) > hedgeCost*hedgeBurst {
		h.debt.Add(-hedgeCost)
		return false
	}
	return true
}

// latency tracks how long one kind of request takes, as TCP does for round trips. A lost update does no harm.
type latency struct{ mean, deviation atomic.Int64 }

func (l *latency) observe(took time.Duration) {
	sample, mean, deviation := int64(min(took, maxHedgeDelay)), l.mean.Load(), l.deviation.Load()
	if mean == 0 {
		mean, deviation = sample, sample/2
	}
	l.mean.Store(mean + (sample-mean)/32)
	l.deviation.Store(deviation + (max(sample-mean, mean-sample)-deviation)/32)
}

func (l *latency) hedgeDelay() time.Duration {
	mean := l.mean.Load()
	if mean == 0 {
		return firstHedgeDelay
	}
	return min(max(time.Duration(mean+4*l.deviation.Load()), minHedgeDelay), maxHedgeDelay)
}
