package server

import (
	"testing"
	"time"
)

func TestReportsGiveASlowControllerMoreTimeAndFewerCalls(t *testing.T) {
	var c cadence
	for _, step := range []struct{ took, timeout, rest time.Duration }{
		{time.Millisecond, reportTimeout, 0},
		{100 * time.Millisecond, 1600 * time.Millisecond, 200 * time.Millisecond},
		{time.Second, slowestResponse, longestRest},
		{20 * time.Millisecond, reportTimeout, 0},
	} {
		for range 60 {
			c.observe(step.took)
		}
		timeout, rest := c.timeout().Round(time.Millisecond), c.rest().Round(time.Millisecond)
		if timeout != step.timeout || rest != step.rest {
			t.Errorf("answers in %v give a timeout of %v and a rest of %v", step.took, timeout, rest)
		}
	}
}
