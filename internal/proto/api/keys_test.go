package api

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
)

func TestAnExpiryIsReadAsPeopleTypeIt(t *testing.T) {
	now := time.Date(2030, 1, 31, 3, 0, 0, 0, time.UTC)
	for _, text := range []string{"1h", " 60 Min ", "2030-01-31T04:00:00Z", "2030-01-31 05:00 +01:00"} {
		at, err := (&CreateKey{Expires: &text}).ExpiresAt(config.TimeOf(now))
		if err != nil || at.Std().Sub(now) != time.Hour {
			t.Errorf("%q is %v: %v", text, at.Std(), err)
		}
	}
}

func TestAMistakeMakesNoWiderKey(t *testing.T) {
	ink := []string{"ink"}
	for flag, orders := range map[string][]CreateKey{
		"--prefix": {
			{Read: ink, Prefix: new("")}, {Read: ink, Prefix: new("ann/*")}, {Read: ink, Prefix: new("\xff")},
			{Admin: true, Prefix: new("ann/")}, {ReadAll: true, Prefix: new("ann/")},
		},
		"--expires": {
			{Read: ink, Expires: new("")}, {Read: ink, Expires: new("0")}, {Read: ink, Expires: new("-1h")},
			{Read: ink, Expires: new("1970-01-01T00:00Z")}, {Read: ink, Expires: new("9999-01-01T00:00Z")},
		},
	} {
		for i, order := range orders {
			order.Name = "name"
			if err := order.Check(); err == nil || !strings.Contains(err.Error(), flag) {
				t.Errorf("%s, order %d: %v", flag, i, err)
			}
		}
	}
}
