package status

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func TestAReportCountsUntilTheStandbyBreaksOrChangesItsRole(t *testing.T) {
	var v View
	now, heardUnder := time.Now(), config.Site{Standby: true, RoleAt: 1}
	if _, err := v.HearStandby(&config.Config{Site: heardUnder}, api.StandbyReport{Resolved: now}); err != nil {
		t.Fatal(err)
	}
	if s := v.describeStandby(&config.Config{Site: heardUnder}, now, 1); s.Lag != nil {
		t.Errorf("with a lost file the status has %+v", s)
	}
	for _, site := range []config.Site{heardUnder, {Standby: true, RoleAt: 3}, {Standby: true, RoleAt: 1, BrokenAt: 2}} {
		if s := v.describeStandby(&config.Config{Site: site}, now, 0); (s.Lag != nil) != (site == heardUnder) {
			t.Errorf("under %+v the status has %+v", site, s)
		}
	}
}
