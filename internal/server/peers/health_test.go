package peers

import "testing"

// A task can read the clock, and then be kept from the lock while other calls end.
func TestATimeFromBeforeTheLastAnswerCountsAsThen(t *testing.T) {
	var c calls
	c.begin(0)
	c.end(0, 4*forgetAfter, useful)
	if got := c.wait(forgetAfter); got != c.usual {
		t.Fatalf("the wait is %v, want %v", got, c.usual)
	}
}
