package config

import (
	"strings"
	"testing"
	"time"
)

func TestTheStepsOfErasingFitIntoEraseWithin(t *testing.T) {
	for _, within := range []time.Duration{time.Second, 10 * time.Second, time.Hour, 24 * time.Hour} {
		s := Settings{RenewEvery: 1000 * time.Hour, Grace: 1000 * time.Hour, EraseWithin: within}
		if steps := s.RenewalPeriod() + 4*s.GracePeriod() + s.StoreDeadline(); steps >= within {
			t.Errorf("with erase-within=%s the steps take %s", within, steps)
		}
	}
	if s := DefaultSettings(); s.RenewalPeriod() != s.RenewEvery || s.GracePeriod() != s.Grace {
		t.Errorf("the default erase-within shortens other defaults, to %s and %s", s.RenewalPeriod(), s.GracePeriod())
	}
}

func TestAConfigWithoutEraseWithinGetsTheDefault(t *testing.T) {
	old := Settings{RenewEvery: time.Hour}
	if err := old.check(); err != nil || old.EraseDeadline() != 24*time.Hour || old.Named()["erase-within"] != "24h0m0s" {
		t.Errorf("got %s, shown as %q, and %v", old.EraseDeadline(), old.Named()["erase-within"], err)
	}
	if _, err := ParseOverrides([]string{"erase-within=0s"}); err == nil || !strings.Contains(err.Error(), "between 1s") {
		t.Errorf("erase-within=0s: got %v", err)
	}
}

// unwarned returns how long after a delete the steps of erasing can end, with none of them called late.
func unwarned(s Settings) time.Duration {
	return 2*s.LoopDeadline() + s.FloorDeadline() + s.StoreDeadline()
}

func TestErasingIsLateOnlyIfOneOfItsStepsIs(t *testing.T) {
	for _, s := range []Settings{DefaultSettings(), {EraseWithin: 32 * time.Minute, Grace: time.Minute, RenewEvery: 2 * time.Minute}} {
		if unwarned(s) > s.EraseDeadline() {
			t.Errorf("with erase-within=%s there may be no warning for %s", s.EraseDeadline(), unwarned(s))
		}
	}
}

func TestAShortEraseWithinIsLateOnlyIfOneOfItsStepsIs(t *testing.T) {
	s := DefaultSettings()
	s.EraseWithin = time.Hour
	if unwarned(s) > s.EraseWithin {
		t.Errorf("with erase-within=%s there may be no warning for %s", s.EraseWithin, unwarned(s))
	}
	if 4*s.GracePeriod() > s.LoopDeadline() || s.FloorLifetime()+2*s.RenewalPeriod() > s.FloorDeadline() {
		t.Error("a healthy step may be called late")
	}
}
