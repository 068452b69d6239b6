package lifecycle

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
)

func TestAJumpThatLastsAWeekReachesNoDate(t *testing.T) {
	const day, born = 24 * time.Hour, config.Time(1e18)
	p := &policy{calendar: &config.Calendar{
		Counted: 9 * day, Stretches: []config.Stretch{{Offset: born}, {From: day, Offset: born + config.Time(365*day)}},
	}}
	var broken error
	if p.untilExpiry(&config.LifecycleRule{Date: born + config.Time(100*day)}, 0) <= 0 {
		broken = errors.New("a date that is 91 days away counts as reached")
	}
	known.Bug(t, broken)
}
