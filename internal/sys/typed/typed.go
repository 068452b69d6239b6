// Package typed reads durations, times and files as people type them.
package typed

import (
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// unitOf returns zero for a word that is no unit. Months and years are none, since their lengths vary.
func unitOf(word string) time.Duration {
	switch word {
	case "ns":
		return time.Nanosecond
	case "us", "µs", "μs":
		return time.Microsecond
	case "ms", "msec", "millisecond", "milliseconds":
		return time.Millisecond
	case "s", "sec", "secs", "second", "seconds":
		return time.Second
	case "m", "min", "mins", "minute", "minutes":
		return time.Minute
	case "h", "hr", "hrs", "hour", "hours":
		return time.Hour
	case "d", "day", "days":
		return 24 * time.Hour
	case "w", "week", "weeks":
		return 7 * 24 * time.Hour
	}
	return 0
}

// Duration reads what time.ParseDuration does, and also days, weeks, spaces, whole words and any letter case.
// It refuses a lone M, which is a month in other tools.
func Duration(text string) (time.Duration, error) {
	if mayBeMonths(text, "M") {
		return 0, errAmbiguous
	}
	text = strings.ToLower(strings.TrimSpace(text))
	if d, err := time.ParseDuration(text); err == nil {
		return d, nil
	}
	term := regexp.MustCompile(`^(\d*\.?\d+)\s*(\pL+)\s*`)
	var total time.Duration
	for first := true; first || text != ""; first = false {
		found := term.FindStringSubmatch(text)
		if found == nil || unitOf(found[2]) == 0 {
			return 0, errors.New("write a number and its unit, such as 30s, 5 min, 1h30m or 7d")
		}
		count, err := strconv.ParseFloat(found[1], 64)
		length := count * float64(unitOf(found[2]))
		if err != nil || float64(total)+length >= math.MaxInt64 {
			return 0, errors.New("that is too long")
		}
		total, text = total+time.Duration(math.Round(length)), text[len(found[0]):]
	}
	return total, nil
}

var errAmbiguous = errors.New("that unit could mean minutes or months: write min for minutes, or count days, such as 30d")

// mayBeMonths reports whether text has the unit, and no hours or seconds that show it to be minutes.
func mayBeMonths(text, unit string) bool {
	units := strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
	return slices.Contains(units, unit) && !slices.ContainsFunc(units, func(word string) bool {
		length := unitOf(strings.ToLower(word))
		return length == time.Hour || length == time.Second
	})
}

// Retention is Duration for how long data is kept. Months are likely there, so it refuses a lone m too.
func Retention(text string) (time.Duration, error) {
	if mayBeMonths(text, "m") {
		return 0, errAmbiguous
	}
	return Duration(text)
}

// Time reads RFC 3339, and also a space for the T, no seconds, UTC for the Z and any letter case.
// It wants a zone, because the operator's and the machine's often differ.
func Time(text string) (time.Time, error) {
	text = strings.ToUpper(strings.TrimSpace(text))
	cut := min(len(text), len(time.DateOnly))
	text = text[:cut] + "T" + strings.NewReplacer(" ", "", "UTC", "Z").Replace(strings.TrimPrefix(text[cut:], "T"))
	for _, clock := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04"} {
		for _, zone := range []string{"Z07:00", "Z0700", "Z07"} {
			if t, err := time.Parse(clock+zone, text); err == nil {
				return t, nil
			}
		}
		if _, err := time.Parse(clock, text); err == nil {
			return time.Time{}, errors.New("add the zone: Z for UTC, or an offset such as +01:00")
		}
	}
	return time.Time{}, errors.New("write a date, a time and a zone, such as 2030-01-31 04:00Z")
}
