package lifecycle

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

func TestWhatExpires(t *testing.T) {
	const day, now = 24 * time.Hour, config.Time(1e18)
	type rule = config.LifecycleRule
	for _, test := range []struct {
		rule rule
		// ages are those of the key's versions in days, newest first. A negative one is a delete marker's.
		ages []int
		want string
	}{
		{rule{Days: 3}, []int{4}, "delete, remove []"},
		{rule{Days: 3}, []int{1, 9}, "remove [], next in 2"},
		{rule{Days: 3, Disabled: true}, []int{4}, "remove []"},
		{rule{Days: 3, Prefix: "other/"}, []int{4}, "remove []"},
		{rule{Days: 3}, []int{-4, 9}, "remove []"},
		{rule{Days: 3}, []int{-4}, "remove [0]"},
		{rule{Date: now - config.Time(day)}, []int{0}, "delete, remove []"},
		{rule{Date: now + config.Time(day)}, []int{9}, "remove [], next in 1"},
		{rule{LoneMarkers: true}, []int{-1}, "remove [0]"},
		{rule{LoneMarkers: true}, []int{-1, -2}, "remove []"},
		{rule{LoneMarkers: true}, []int{9}, "remove []"},
		{rule{NoncurrentDays: 3}, []int{1, 5, 9}, "remove [2], next in 2"},
		{rule{NoncurrentDays: 3}, []int{99}, "remove []"},
		{rule{KeepNewer: 1}, []int{0, 0, -1, 2}, "remove [2 3]"},
		{rule{NoncurrentDays: 3, KeepNewer: 1}, []int{5, 6, 7}, "remove [2]"},
		{rule{NoncurrentDays: 3, KeepNewer: 1}, []int{1, 2, 7}, "remove [], next in 1"},
	} {
		p := &policy{rules: []rule{test.rule}, calendar: &config.Calendar{Stretches: []config.Stretch{{Offset: now}}}}
		v := p.judge("a/file")
		for i, age := range test.ages {
			r := &record.Record{Live: age >= 0,
				History: &record.History{ID: record.Ballot{Window: 1, Counter: uint64(i)}}}
			r.Meta.Modified = int64(now) - int64(max(age, -age))*int64(day)
			if !v.see(r) {
				break
			}
		}
		v.end()
		places := []uint64{}
		for _, r := range v.remove {
			places = append(places, r.VersionID().Counter)
		}
		got := fmt.Sprint("remove ", places)
		if v.deleteFile {
			got = "delete, " + got
		}
		if v.wait != env.Forever {
			got += fmt.Sprint(", next in ", int(v.wait/day))
		}
		if got != test.want {
			t.Errorf("%+v on %v: got %q, want %q", test.rule, test.ages, got, test.want)
		}
	}
}

func TestAJumpThatLastsAWeekReachesNoDate(t *testing.T) {
	const day, born = 24 * time.Hour, config.Time(1e18)
	p := &policy{calendar: &config.Calendar{
		Counted: 9 * day, Stretches: []config.Stretch{{Offset: born}, {From: day, Offset: born + config.Time(365*day)}},
	}}
	if left := p.untilExpiry(&config.LifecycleRule{Date: born + config.Time(100*day)}, 0); left/day != 91 {
		t.Errorf("a date that is 91 days away is reached in %v", left)
	}
}
