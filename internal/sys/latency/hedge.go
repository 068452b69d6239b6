// Package latency learns how long other processes take to answer, so that a caller can choose among them, and hedge.
package latency

import (
	"sync/atomic"
	"time"
)

// Hedge says how long one kind of call is given before another server is asked too. It follows the usual time and its
// spread, as TCP does, or a busy cluster would hedge many calls and so get busier. A lost update does no harm.
type Hedge struct {
	Least            time.Duration
	usual, deviation atomic.Int64 // moving averages
}

// After returns that time.
func (h *Hedge) After() time.Duration {
	return max(h.Least, 2*time.Duration(h.usual.Load())+h.Noise())
}

// Noise is by how much the waits for two sound servers may differ.
func (h *Hedge) Noise() time.Duration { return 4 * time.Duration(h.deviation.Load()) }

// Observe lets one straggler move the averages little, so that it does not switch hedging off for the others.
func (h *Hedge) Observe(took time.Duration) {
	usual := time.Duration(h.usual.Load())
	off := min(took, 3*usual+h.Least) - usual
	h.usual.Add(int64(off) / 16)
	h.deviation.Add((int64(off.Abs()) - h.deviation.Load()) / 16)
}
