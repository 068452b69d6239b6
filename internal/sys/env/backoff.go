package env

import "time"

// MaxBackoff is the longest that a Backoff waits.
const MaxBackoff = time.Second

// Backoff waits for random and growing times, so that rivals do not keep displacing each other. The zero value is ready.
type Backoff struct{ failures int }

// Wait follows an attempt that failed. An attempt succeeds only if it is left alone for as long as it takes,
// so the unit of the wait is the time that this one took.
func (b *Backoff) Wait(rt Runtime, took time.Duration) {
	b.failures = min(b.failures+1, 7)
	limit := min(max(took, time.Millisecond)<<b.failures, MaxBackoff)
	Sleep(rt, time.Duration(rt.Uint64()%uint64(limit)))
}
