package peers

import (
	"sync/atomic"
	"time"
)

// hedge says how long one kind of call is given before another server is asked too. It follows the usual time and its
// spread, as TCP does, or a busy cluster would hedge many calls and so get busier. A lost update does no harm.
type hedge struct {
	least            time.Duration
	usual, deviation atomic.Int64 // moving averages
}

func (h *hedge) after() time.Duration {
	return max(h.least, 2*time.Duration(h.usual.Load())+h.noise())
}

// noise is by how much the waits for two sound servers may differ.
func (h *hedge) noise() time.Duration { return 4 * time.Duration(h.deviation.Load()) }

// observe lets one straggler move the averages little, so that it does not switch hedging off for the others.
func (h *hedge) observe(took time.Duration) {
	usual := time.Duration(h.usual.Load())
	off := min(took, 3*usual+h.least) - usual
	h.usual.Add(int64(off) / 16)
	h.deviation.Add((int64(off.Abs()) - h.deviation.Load()) / 16)
}

// QueryHedge is how long the best servers get to answer a query before the rest are asked too.
func (p *Peers) QueryHedge() time.Duration { return p.queries.after() }
