package config

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// The refusals of object lock, which change nothing.
var (
	ErrLockNeedsVersions = errors.New("object lock needs versioning to be enabled, for good")
	ErrLockNeedsSeven    = errors.New("object lock needs format 7: finish the cluster's upgrade first")
)

// MaxRetentionYears is S3's bound on a bucket's default.
const MaxRetentionYears = 100

// Check says why a bucket cannot have the default.
func (d DefaultRetention) Check() error {
	inDays := d.Years == 0 && 0 < d.Days && d.Days <= MaxLifecycleDays
	inYears := d.Days == 0 && 0 < d.Years && d.Years <= MaxRetentionYears
	if d == (DefaultRetention{}) || (inDays || inYears) && (d.Mode == record.Governance || d.Mode == record.Compliance) {
		return nil
	}
	return fmt.Errorf("a default retention has a mode, and 1 to %d days or 1 to %d years", MaxLifecycleDays, MaxRetentionYears)
}

// From returns the retention of a version that is written at a date. Its days are never those of lifecycle-day,
// which an operator can shorten.
func (d DefaultRetention) From(date Time) (none record.Retention) {
	if d.Mode == 0 {
		return none
	}
	return record.Retention{Mode: d.Mode, Until: date.Std().UTC().AddDate(int(d.Years), 0, int(d.Days)).UnixMilli()}
}

// CheckLock says why a bucket of a cluster in some format cannot go from one set of options to the next.
func (o *Options) CheckLock(next *Options, level format.Level) error {
	switch {
	case !next.Locks:
		return require(!o.Locks && next.Retention == DefaultRetention{}, "object lock cannot be turned off, and a default retention needs it")
	case level < format.Seven:
		return ErrLockNeedsSeven
	case next.Versioning != record.Enabled:
		return ErrLockNeedsVersions
	}
	return next.Retention.Check()
}

// stepTransit allows for the time that a step of the calendar takes to reach a server. Without it, a client that has
// waited for a retention's date would still be refused.
const stepTransit = time.Second

// MomentAt returns the present, given the cluster's time and how long this process has had the config's calendar.
// That wait counts for at most two ticks, since a controller that takes over does not count the gap before it.
func (c *Config) MomentAt(now Time, waited time.Duration) record.Moment {
	m := c.Calendar.Moment()
	m.Now = now.Std().UnixMilli()
	if c.Calendar == nil {
		m.Offset = m.Now
		return m
	}
	m.Counted += min(waited, 2*c.Settings.CalendarTick()).Milliseconds()
	m.Offset = min(m.Offset, m.Now-m.Counted) // the time may have gone back since the step
	m.Counted += stepTransit.Milliseconds()
	return m
}

// Moment returns that of the calendar's last step. c may be nil.
func (c *Calendar) Moment() (m record.Moment) {
	if c != nil {
		m.Counted, m.Offset = c.Counted.Milliseconds(), c.Stretches[len(c.Stretches)-1].Offset.Std().UnixMilli()
		m.Now = m.Counted + m.Offset
	}
	return m
}
