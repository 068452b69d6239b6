package direct

import "sync"

// Trust stops a short cut that keeps failing. Each call earns one unit, and each failure costs Cost.
// After Failures in a row, one call in Cost still takes the short cut, and so finds out when it works again.
type Trust struct {
	Cost, Failures int

	mu   sync.Mutex
	debt int
}

// Allows is asked once for each call.
func (t *Trust) Allows() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.debt = max(t.debt-1, 0)
	return t.debt <= (t.Failures-1)*t.Cost
}

// Failed follows a short cut that was of no use.
func (t *Trust) Failed() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.debt = min(t.debt+t.Cost, t.Failures*t.Cost)
}
