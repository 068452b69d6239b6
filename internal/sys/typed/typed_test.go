package typed

import (
	"strings"
	"testing"
	"time"
)

func TestDurations(t *testing.T) {
	for text, want := range map[string]string{
		"7d": "168h0m0s", "5 min": "5m0s", " 1 Hour 30 MINS ": "1h30m0s", "1.5D": "36h0m0s", "2w1d": "360h0m0s", "10S": "10s", "0": "0s", "-1s": "-1s",
		"": "its unit", "10": "its unit", "1 month": "its unit", "1,5d": "its unit", "1d 2": "its unit", "d": "its unit", "99999999d": "too long",
	} {
		got, err := Duration(text)
		if err == nil && got.String() != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, %v, want %s", text, got, err, want)
		}
	}
}

func TestTimes(t *testing.T) {
	want := time.Date(2027, 1, 6, 4, 0, 0, 0, time.UTC)
	for _, text := range []string{"2027-01-06 04:00Z", "2027-01-06t04:00:00z", "2027-01-06 04:00 utc", "2027-01-06T04:00 UTC", "2027-01-06 05:00 +01:00", "2027-01-05 23:00:00-0500"} {
		if got, err := Time(text); err != nil || !got.Equal(want) {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
	for text, problem := range map[string]string{"2027-01-06 04:00": "add the zone", "2027-01-06": "such as", "2027-02-30 04:00Z": "such as", "2027-01-06 04:00 CET": "such as"} {
		if _, err := Time(text); err == nil || !strings.Contains(err.Error(), problem) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestAUnitThatCouldBeMonthsIsRefused(t *testing.T) {
	for text, want := range map[string][2]bool{
		"1M": {}, "1 M": {}, "1H30M": {true, true}, "6m": {true, false}, "1m 2d": {true, false},
		"1 MIN": {true, true}, "5MS": {true, true}, "720h0m0s": {true, true},
	} {
		_, errDuration := Duration(text)
		_, errRetention := Retention(text)
		if got := [2]bool{errDuration == nil, errRetention == nil}; got != want {
			t.Errorf("%q: as a duration: %v, as a retention: %v", text, errDuration, errRetention)
		}
	}
}
