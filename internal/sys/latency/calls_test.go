package latency

import "testing"

// A task can read the clock, and then be kept from the lock while other calls end.
func TestATimeFromBeforeTheLastAnswerCountsAsThen(t *testing.T) {
	var c Calls
	c.Begin(0)
	c.End(0, 4*HalfLife, true)
	if got := c.Wait(HalfLife); got != c.Usual {
		t.Fatalf("the wait is %v, want %v", got, c.Usual)
	}
}
