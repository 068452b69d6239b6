package config

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The cluster's time jumps both ways, and controllers are away. A file is written at each step.
func TestTheCalendarMakesNoFileOlderThanItIs(t *testing.T) {
	const tick, span = time.Minute, time.Hour
	type file struct {
		date    Time
		written time.Duration
	}
	for seed := range uint64(30) {
		draw := rand.New(rand.NewPCG(seed, 0))
		var c *Calendar
		var files []file
		now, elapsed, pJump := Time(1e18), time.Duration(0), float64(seed%3)*0.2
		for range 1000 {
			passed := tick + time.Duration(draw.Int64N(int64(tick)))
			now, elapsed = now+Time(passed), elapsed+passed
			jump := time.Duration(draw.Int64N(int64(4 * span)))
			if draw.Float64() < pJump {
				now += Time(jump - 2*span)
			} else if draw.Float64() < pJump {
				now, elapsed = now+Time(jump), elapsed+jump
			}
			c, files = c.after(CalendarStep{passed, now}, tick, time.Second), append(files, file{now, elapsed})
			cutoff := c.Cutoff(span, tick)
			for _, f := range files {
				age := elapsed - f.written
				if early, late := f.date < cutoff && age < span, f.date >= cutoff && age > span+tick; early || late &&
					pJump == 0 {
					t.Fatalf("seed %d: a file of %v counts as old: %v", seed, age, early)
				}
			}
		}
		if len(c.Stretches) > maxStretches {
			t.Errorf("seed %d: the calendar has %d stretches", seed, len(c.Stretches))
		}
	}
}
