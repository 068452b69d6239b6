package config

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

//msgp:ignore Overrides

// Settings are the cluster's spans of time. None of them is trusted for safety.
type Settings struct {
	LookBack     time.Duration // the fixed span of a pull
	RenewEvery   time.Duration // how often a route gets a new window, and so a new floor
	Grace        time.Duration // the wait before anything is forgotten
	ReplaceAfter time.Duration // the wait before a dead server's routes are moved
}

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() Settings {
	return Settings{LookBack: 5 * time.Second, RenewEvery: time.Hour, Grace: 5 * time.Minute, ReplaceAfter: 10 * time.Minute}
}

const maxSetting = 10 * 366 * 24 * time.Hour

// setting is one field of a Settings, under the name that operators use.
type setting struct {
	name  string
	value *time.Duration
	least time.Duration
}

func (s *Settings) fields() []setting {
	return []setting{
		{"look-back", &s.LookBack, 0},
		{"renew-every", &s.RenewEvery, 100 * time.Millisecond},
		{"grace", &s.Grace, 0},
		{"replace-after", &s.ReplaceAfter, 0},
	}
}

func (s Settings) check() error {
	for _, f := range s.fields() {
		if *f.value < f.least || *f.value > maxSetting {
			return fmt.Errorf("%s must be between %v and ten years, not %v", f.name, f.least, *f.value)
		}
	}
	return nil
}

// Named returns the settings as an operator would write them.
func (s Settings) Named() map[string]string {
	named := map[string]string{}
	for _, f := range s.fields() {
		named[f.name] = f.value.String()
	}
	return named
}

// Overrides are the settings that an operator gave, by name.
type Overrides map[string]time.Duration

// ParseOverrides reads the arguments of --set, each NAME=VALUE. The last value of a name holds.
func ParseOverrides(assignments []string) (Overrides, error) {
	var names []string
	for _, f := range new(Settings).fields() {
		names = append(names, f.name)
	}
	o := Overrides{}
	for _, a := range assignments {
		name, text, _ := strings.Cut(a, "=")
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("--set %q: want NAME=VALUE, where NAME is one of %s", a, strings.Join(names, ", "))
		}
		value, err := time.ParseDuration(text)
		if err != nil {
			return nil, fmt.Errorf("--set %q: want a duration such as 10s or 5m", a)
		}
		o[name] = value
	}
	if err := o.On(DefaultSettings()).check(); err != nil {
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
