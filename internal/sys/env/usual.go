package env

import (
	"sync/atomic"
	"time"
)

// longestUsual bounds a sample, so that one stall does not count for much.
const longestUsual = 2 * time.Second

// Usual is how long something has taken lately. The zero value is ready, and safe for concurrent use.
type Usual struct{ average atomic.Int64 }

// Observe adds a sample. It weighs a quarter, so that a change shows within a few.
func (u *Usual) Observe(took time.Duration) {
	u.average.Add((int64(min(took, longestUsual)) - u.average.Load()) / 4)
}

// Time returns the average.
func (u *Usual) Time() time.Duration { return time.Duration(max(u.average.Load(), 0)) }
