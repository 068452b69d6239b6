package lifecycle

import (
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// This file has every decision that something has expired. It sends nothing, and reads no clock.

// jumpDays is how long the cluster's time must have stood after a jump before a rule's Date goes by it.
// It never goes by one from after the rule was set.
const jumpDays = 7

// policy is a bucket's rules under one config.
type policy struct {
	rules []config.LifecycleRule
	// offset is the bucket's RulesOffset.
	offset   config.Time
	calendar *config.Calendar
	settings config.Settings
}

func (p *policy) span(days int32) time.Duration { return time.Duration(days) * p.settings.DayLength() }

// untilOld returns how long it will be until a date is some days old, as S3 counts those. It is not positive if it is already.
func (p *policy) untilOld(date int64, days int32) time.Duration {
	if days == 0 {
		return 0
	}
	from := config.Time(date)
	if p.span(1) == 24*time.Hour { // a day that has been shortened for a trial has no midnight
		from = config.NextMidnight(from)
	}
	return p.untilPassed(from, days)
}

func (p *policy) untilPassed(from config.Time, days int32) time.Duration {
	return time.Duration(from - p.calendar.Cutoff(p.span(days), p.settings.CalendarTick()))
}

// rulesOn returns the rules that apply to a file.
func (p *policy) rulesOn(file string) (rules []*config.LifecycleRule) {
	for i := range p.rules {
		if r := &p.rules[i]; !r.Disabled && strings.HasPrefix(file, r.Prefix) {
			rules = append(rules, r)
		}
	}
	return rules
}

// untilExpiry is untilOld for a current version.
func (p *policy) untilExpiry(r *config.LifecycleRule, date int64) time.Duration {
	switch {
	case r.Days > 0:
		return p.untilOld(date, r.Days)
	case r.Date != 0:
		counted := p.calendar.CountedFrom(p.offset, p.settings.CalendarTick())
		return max(p.untilPassed(r.Date, jumpDays)-p.span(jumpDays), time.Duration(r.Date-counted))
	}
	return env.Forever
}

// untilUnlocked keeps a locked version out of a removal, which would be refused as a whole (rule K1).
func (p *policy) untilUnlocked(version *record.Record) time.Duration {
	lock := version.Meta.Lock()
	if lock.Hold == record.HoldOn {
		return env.Forever // lifting it changes the key
	}
	return time.Duration(min(lock.Left(p.calendar.Moment()), env.Forever.Milliseconds())) * time.Millisecond
}

// aborts reports whether an upload has been open for too long.
func (p *policy) aborts(u record.Upload) bool {
	return slices.ContainsFunc(p.rulesOn(u.File), func(r *config.LifecycleRule) bool {
		return r.AbortDays > 0 && p.untilOld(u.ID.Created().UnixNano(), r.AbortDays) <= 0
	})
}

// verdict is what has expired of one key. It is shown the key's head, and then its noncurrent versions, newest first.
type verdict struct {
	*policy
	on []*config.LifecycleRule

	head *record.Record
	// noncurrent counts those that it has seen, and newer is the date of the last version.
	noncurrent int32
	newer      int64

	remove     []*record.Record
	deleteFile bool
	// because has a rule under which each of those has expired. The file's is under the head.
	because map[*record.Record]*config.LifecycleRule
	// wait is how long it will be until anything else expires.
	wait time.Duration
	// overdue is for how long the first of those that have expired has been due.
	overdue time.Duration
}

func (p *policy) judge(file string) *verdict {
	return &verdict{policy: p, on: p.rulesOn(file), wait: env.Forever}
}

// seeLocal shows the verdict this server's own history of a key, and returns the gap that it has left out.
func (v *verdict) seeLocal(head *record.Record, rows record.RowReader) (record.Gap, error) {
	gap, err := v.findGap(head, rows)
	if err != nil {
		return record.Gap{}, err
	}
	return gap, gap.Walk(head, v.see, rows)
}

// see takes the next record, and reports whether the one after it matters.
func (v *verdict) see(r *record.Record) bool {
	until, matters := env.Forever, false
	for _, rule := range v.on {
		removes := rule.NoncurrentDays+rule.KeepNewer > 0
		matters = matters || removes
		if removes && v.head != nil && v.noncurrent >= rule.KeepNewer {
			until = min(until, v.note(r, rule, v.untilOld(v.newer, rule.NoncurrentDays)))
		}
	}
	v.newer = r.Meta.Modified
	if v.head == nil {
		v.head = r
		return matters || len(v.on) > 0 && r.IsMarker()
	}
	v.noncurrent++
	if v.isDue(max(until, v.untilUnlocked(r))) {
		v.remove = append(v.remove, r)
	}
	return matters && len(v.remove) < record.MostGone
}

// end judges the current version. It reports whether anything has expired.
func (v *verdict) end() bool {
	lone := v.head.IsMarker() && v.noncurrent == 0
	until := env.Forever
	for _, rule := range v.on {
		if lone && rule.LoneMarkers {
			until = v.note(v.head, rule, 0)
		} else if lone || v.head.Live {
			until = min(until, v.note(v.head, rule, v.untilExpiry(rule, v.head.Meta.Modified)))
		}
	}
	if due := v.isDue(until); due && lone {
		v.remove = append(v.remove, v.head)
	} else {
		v.deleteFile = due
	}
	return v.deleteFile || len(v.remove) > 0
}

// note returns how long it is until a rule expires a version, and remembers the rule if it has.
func (v *verdict) note(version *record.Record, rule *config.LifecycleRule, until time.Duration) time.Duration {
	if until <= 0 {
		if v.because == nil {
			v.because = map[*record.Record]*config.LifecycleRule{}
		}
		v.because[version] = rule
	}
	return until
}

func (v *verdict) isDue(until time.Duration) bool {
	if until > 0 {
		v.wait = min(v.wait, until)
	}
	v.overdue = max(v.overdue, -until)
	return until <= 0
}
