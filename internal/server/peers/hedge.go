package peers

import (
	"sync/atomic"
	"time"
)

// hedge says how long one kind of call is given before another server is asked too. It follows the usual time,
// or a busy cluster would hedge every call and so get busier, and slow links would carry every chunk three times.
type hedge struct {
	least time.Duration
	usual atomic.Int64 // a moving average
}

func (h *hedge) after() time.Duration { return max(h.least, 3*time.Duration(h.usual.Load())) }

// observe lets one straggler move the average little, so that it does not switch hedging off for the others.
func (h *hedge) observe(took time.Duration) {
	usual := time.Duration(h.usual.Load())
	h.usual.Add(int64(min(took, 3*usual+h.least)-usual) / 16)
}

// QueryHedge is how long the best servers get to answer a query before the rest are asked too.
func (p *Peers) QueryHedge() time.Duration { return p.queries.after() }
