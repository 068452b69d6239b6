package config

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/proto/format"
)

//msgp:vartuple Calendar Stretch CalendarStep

// Calendar says how old a date is, whatever the cluster's time has done since. Controllers count the time that passes
// by their monotonic clocks. What passes with no controller is not counted, so a file can only seem younger than it is.
type Calendar struct {
	Counted time.Duration
	// Stretches are in order. A new one begins wherever the cluster's time has jumped.
	Stretches []Stretch
}

// Stretch says that from a count on, the cluster's time was the count plus Offset, within a tick.
type Stretch struct {
	From   time.Duration
	Offset Time
}

// CalendarStep is the time that a controller has counted since its last step, and the cluster's time now.
type CalendarStep struct {
	Passed time.Duration
	Now    Time
}

const (
	maxStretches = 256
	ticksPerDay  = 144
)

// DayLength is how long a day of lifecycle rules is.
func (s Settings) DayLength() time.Duration { return cmp.Or(s.LifecycleDay, 24*time.Hour) }

// CalendarTick is how often the controller steps the calendar on.
func (s Settings) CalendarTick() time.Duration {
	return max(s.DayLength()/ticksPerDay, 250*time.Millisecond)
}

// Cutoff returns a date such that whatever is dated before it was written at least a span ago. c may be nil.
func (c *Calendar) Cutoff(span, tick time.Duration) (cutoff Time) {
	if c == nil {
		return 0
	}
	since := c.Counted - span
	for i, s := range c.Stretches {
		if i == 0 || s.From <= since {
			cutoff = s.Offset + Time(since)
		} else {
			cutoff = min(cutoff, s.Offset+Time(s.From))
		}
	}
	return cutoff - Time(tick)
}

// WithoutJumps returns the cluster's time, less whatever it has jumped forward within a span. It overlooks three
// ticks, so that it is the cluster's time itself if there was no jump. c may be nil.
func (c *Calendar) WithoutJumps(now Time, span, tick time.Duration) Time {
	if c == nil {
		return now
	}
	return min(now, c.Cutoff(span, tick)+Time(span+3*tick))
}

// CountedFrom returns the time that follows from an offset by counting alone. Zero stands for the calendar's first.
// c may be nil.
func (c *Calendar) CountedFrom(offset Time, tick time.Duration) Time {
	if c == nil {
		return 0
	}
	return cmp.Or(offset, c.Stretches[0].Offset) + Time(c.Counted-tick)
}

// CalendarLeeway is how far the cluster's time can go back unnoted. A server that has not seen the last step arrive
// has only the calendar's offset to count a retention by, so it is short from the format that has retentions.
func (c *Config) CalendarLeeway() time.Duration {
	if c.Format < format.Seven {
		return c.Settings.CalendarTick()
	}
	return min(c.Settings.CalendarTick(), time.Second)
}

// WentBack reports whether a step would show that the cluster's time has. c may be nil.
func (c *Calendar) WentBack(step CalendarStep, leeway time.Duration) bool {
	return c != nil && c.jump(step) < -leeway
}

func (c *Calendar) jump(step CalendarStep) time.Duration {
	return time.Duration(step.Now-c.Stretches[len(c.Stretches)-1].Offset) - c.Counted - step.Passed
}

// after returns the calendar that follows c, which may be nil, by a step.
func (c *Calendar) after(step CalendarStep, tick, leeway time.Duration) *Calendar {
	if c == nil {
		return &Calendar{Stretches: []Stretch{{Offset: step.Now}}}
	}
	next := &Calendar{Counted: c.Counted + step.Passed, Stretches: c.Stretches}
	if jump := c.jump(step); jump > tick || jump < -leeway {
		s := Stretch{next.Counted, step.Now - Time(next.Counted)}
		if jump < 0 {
			s.From = c.Counted // it may have been at any point of the step
		}
		next.Stretches = append(slices.Clone(c.Stretches), s)
	}
	if s := next.Stretches; len(s) > maxStretches {
		s[1] = Stretch{s[0].From, min(s[0].Offset, s[1].Offset)}
		next.Stretches = s[1:]
	}
	return next
}

func (e *editor) stepCalendar(step *CalendarStep) error {
	if step == nil {
		return nil
	}
	e.Calendar = e.Calendar.after(*step, e.Settings.CalendarTick(), e.CalendarLeeway())
	return require(e.Format >= format.Five && step.Passed >= 0, "the calendar needs format 5, and only goes on")
}
