package config

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// Nine minutes after a step of the calendar the clocks go back, a retention is set, and the clocks are put right.
func TestClocksThatGoBackAndArePutRightShortenNoRetention(t *testing.T) {
	const start, since, length = Time(1e18), 9 * time.Minute, 2 * time.Minute
	for _, back := range []time.Duration{0, 3 * time.Second, 5 * time.Minute, 14 * time.Minute} {
		for _, isNoted := range []bool{false, true} {
			c := &Config{Format: format.Seven, Calendar: &Calendar{Stretches: []Stretch{{Offset: start}}}}
			now, waited := start+Time(since-back), since
			if isNoted { // the server needs no count of its own
				c.Calendar, waited = c.Calendar.after(CalendarStep{since, now}, c.Settings.CalendarTick(), c.CalendarLeeway()), 0
			}
			asked := record.Retention{Mode: record.Compliance, Until: now.Std().Add(length).UnixMilli()}
			r := asked.SetAt(c.MomentAt(now, waited))
			for passed, want := range map[time.Duration]bool{length - 2*time.Second: true, length: false} {
				if binds := r.Left(c.MomentAt(start+Time(since+passed), waited+passed)) > 0; binds != want {
					t.Errorf("set %v behind (noted: %v), it binds after %v: %v", back, isNoted, passed, binds)
				}
			}
		}
	}
}
