package upload

import (
	"testing"
	"time"
)

func TestANewExpiryRunsInFullBeforeItEndsAnUpload(t *testing.T) {
	const week = 168 * time.Hour
	var w expiryWatch
	for _, step := range []struct {
		expiry, now time.Duration
		steady      bool
	}{
		{week, 0, false}, {week, time.Minute, true},
		{time.Hour, 2 * time.Minute, false}, {time.Hour, 61 * time.Minute, false}, {time.Hour, 62 * time.Minute, true},
	} {
		if w.steady(step.expiry, step.now) != step.steady {
			t.Errorf("not %+v", step)
		}
	}
}
