package config

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"baton.example/baton/internal/sys/typed"
)

//msgp:ignore Overrides

// Settings say when the cluster acts. None of them is trusted for safety.
type Settings struct {
	LookBack     time.Duration // the fixed span of a pull
	RenewEvery   time.Duration // how often a route gets a new window, and so a new floor
	Grace        time.Duration // the wait before anything is forgotten
	ReplaceAfter time.Duration // the wait before a dead server's routes are moved

	// Zero turns each of these off.
	ReplaceRoutes int64         // how many routes may be on their way off dead servers at once
	SplitBytes    int64         // the size at which a route splits
	SplitOps      int64         // the requests a second, at one owner, at which a route splits
	UploadExpiry  time.Duration // how long a multipart upload may be sent nothing before it is aborted
	// ResumeAfter is how long a route waits for `baton resume` before the controller does that itself. It lets a site
	// come back from a power cut with no operator. It is off by default, since a disk that was put back to a snapshot
	// can then undo writes: set it where that is never done. See journal/decisions/resuming-after-a-power-cut.md.
	ResumeAfter time.Duration `msg:",omitempty"`

	// EraseWithin is how soon what was deleted or replaced is in no file. Zero, as format 1 left it, means the default.
	// It caps RenewEvery and Grace, so read those through RenewalPeriod and GracePeriod.
	EraseWithin time.Duration

	// Code is for groups that are new, or still have only copies. A wide group keeps its own.
	Code CodeChoice `msg:",omitempty"`
	// CodeAfter is zero for the default, so read it through CodingAge.
	CodeAfter time.Duration `msg:",omitempty"`
	// StandInAfter is zero for the default, so read it through StandInWait.
	StandInAfter time.Duration `msg:",omitempty"`
	// LifecycleDay is zero for 24 hours, so read it through DayLength. A shorter one is for trying lifecycle rules out.
	LifecycleDay time.Duration `msg:",omitempty"`
	// CodeAbove is zero for the default, so read it through KeepsCopies.
	CodeAbove int64 `msg:",omitempty"`
}

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() Settings {
	return Settings{
		LookBack: 2 * time.Second, RenewEvery: time.Hour, Grace: 5 * time.Minute, ReplaceAfter: 10 * time.Minute,
		ReplaceRoutes: 256, SplitBytes: 64 << 30, SplitOps: 5000, UploadExpiry: 7 * 24 * time.Hour,
		EraseWithin: defaultEraseWithin, Code: AutoCode,
	}
}

// unit is how operators write one kind of value.
type unit struct {
	example string
	most    int64
	parse   func(string) (int64, error)
	format  func(int64) string
}

func durations() unit {
	return unit{
		"a duration such as 10s, 5 min or 7d", int64(10 * 366 * 24 * time.Hour),
		func(s string) (int64, error) { d, err := typed.Duration(s); return int64(d), err },
		func(n int64) string { return time.Duration(n).String() },
	}
}

func days() unit {
	u := durations()
	u.most = int64(24 * time.Hour)
	return u
}

func counts() unit {
	return unit{
		"a whole number", math.MaxInt32,
		func(s string) (int64, error) { return strconv.ParseInt(s, 10, 64) },
		func(n int64) string { return strconv.FormatInt(n, 10) },
	}
}

func sizes() unit {
	return unit{
		"a size without commas, such as 64GiB or 1.5TB", 1 << 60,
		ParseSize,
		func(n int64) string { return strings.ReplaceAll(humanize.IBytes(uint64(n)), " ", "") },
	}
}

// setting is one field of a Settings, under the name that operators use.
type setting struct {
	name  string
	value *int64
	least int64
	unit
}

func (s *Settings) fields() []setting {
	return []setting{
		{"look-back", (*int64)(&s.LookBack), 0, durations()},
		{"renew-every", (*int64)(&s.RenewEvery), int64(100 * time.Millisecond), durations()},
		{"grace", (*int64)(&s.Grace), 0, durations()},
		{"stand-in-after", (*int64)(&s.StandInAfter), int64(100 * time.Millisecond), durations()},
		{"replace-after", (*int64)(&s.ReplaceAfter), 0, durations()},
		{"replace-routes", &s.ReplaceRoutes, 0, counts()},
		{"split-bytes", &s.SplitBytes, 0, sizes()},
		{"split-ops", &s.SplitOps, 0, counts()},
		{"upload-expiry", (*int64)(&s.UploadExpiry), 0, durations()},
		{"lifecycle-day", (*int64)(&s.LifecycleDay), int64(time.Second), days()},
		{"resume-after", (*int64)(&s.ResumeAfter), 0, durations()},
		{"erase-within", (*int64)(&s.EraseWithin), int64(time.Second), durations()},
		{"code", (*int64)(&s.Code), 0, codes()},
		{"code-after", (*int64)(&s.CodeAfter), int64(100 * time.Millisecond), durations()},
		{"code-above", &s.CodeAbove, 1, sizes()},
	}
}

// check accepts the settings that a config may hold.
func (s Settings) check() error { return s.spelledOut().checkRanges() }

// spelledOut puts the defaults where zero stands for them.
func (s Settings) spelledOut() Settings {
	s.EraseWithin, s.CodeAfter, s.StandInAfter = s.EraseDeadline(), s.CodingAge(), s.StandInWait()
	s.LifecycleDay, s.CodeAbove = s.DayLength(), cmp.Or(s.CodeAbove, defaultCodeAbove)
	return s
}

func (s Settings) checkRanges() error {
	for _, f := range s.fields() {
		if *f.value < f.least || *f.value > f.most {
			return fmt.Errorf("%s must be between %s and %s, not %s", f.name, f.format(f.least), f.format(f.most), f.format(*f.value))
		}
	}
	return s.Code.check()
}

// Named returns the settings as an operator would write them.
func (s Settings) Named() map[string]string {
	s = s.spelledOut()
	named := map[string]string{}
	for _, f := range s.fields() {
		named[f.name] = f.format(*f.value)
	}
	return named
}

// Overrides are the settings that an operator gave, by name.
type Overrides map[string]int64

// ParseOverrides reads the arguments of --set, each NAME=VALUE.
func ParseOverrides(assignments []string) (Overrides, error) {
	fields := new(Settings).fields()
	var names []string
	for _, f := range fields {
		names = append(names, f.name)
	}
	o := Overrides{}
	for _, a := range assignments {
		name, text, _ := strings.Cut(a, "=")
		name, text = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(text)
		i := slices.Index(names, name)
		if i < 0 {
			return nil, fmt.Errorf("--set %q: want NAME=VALUE, where NAME is one of %s", a, strings.Join(names, ", "))
		}
		value, err := fields[i].parse(text)
		if err != nil {
			return nil, fmt.Errorf("--set %q: want %s", a, fields[i].example)
		}
		if earlier, given := o[name]; given && earlier != value {
			return nil, fmt.Errorf("--set gives %s two different values", name)
		}
		o[name] = value
	}
	given := o.On(DefaultSettings().spelledOut())
	if err := cmp.Or(given.checkRanges(), given.Code.Code().CheckSaving()); err != nil {
		return nil, fmt.Errorf("--set: %w", err)
	}
	return o, nil
}

// On returns s with the overrides applied.
func (o Overrides) On(s Settings) Settings {
	for _, f := range s.fields() {
		if value, ok := o[f.name]; ok {
			*f.value = value
		}
	}
	return s
}

func (e *editor) set(s *Settings) error {
	if s == nil {
		return nil
	}
	e.Settings = *s
	return s.check()
}
