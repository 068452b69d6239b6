package lifecycle

import (
	"encoding/binary"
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

func TestARulesDaysAreCountedFromTheNextMidnight(t *testing.T) {
	saved, due := time.Date(2030, 1, 15, 10, 30, 0, 0, time.UTC), time.Date(2030, 1, 19, 0, 0, 0, 0, time.UTC)
	for now, want := range map[time.Time]bool{due.Add(-time.Minute): false, due.Add(10 * time.Minute): true} {
		p := &policy{
			rules:    []config.LifecycleRule{{Days: 3, NoncurrentDays: 3, AbortDays: 3}},
			calendar: &config.Calendar{Stretches: []config.Stretch{{Offset: config.TimeOf(now)}}},
		}
		version := &record.Record{Live: true, Meta: record.Meta{Modified: saved.UnixNano()}}
		v := p.judge("file")
		v.see(version)
		v.see(version)
		v.end()
		upload := record.Upload{File: "file"}
		binary.BigEndian.PutUint64(upload.ID[:], uint64(saved.UnixNano()))
		if v.deleteFile != want || (len(v.remove) == 1) != want || p.aborts(upload) != want {
			t.Errorf("at %v: deletes %t, removes %d, aborts %t", now, v.deleteFile, len(v.remove), p.aborts(upload))
		}
	}
}
