package status

import (
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// heardStandby is a worker's report, and the RoleAt and BrokenAt under which it came. A change of either voids it.
type heardStandby struct {
	api.StandbyReport
	roleAt, brokenAt config.Version
}

// HearStandby keeps a worker's report for this term.
func (v *View) HearStandby(c *config.Config, report api.StandbyReport) (*struct{}, error) {
	v.standby.Store(&heardStandby{report, c.Site.RoleAt, c.Site.BrokenAt})
	return &struct{}{}, nil
}

// describeStandby returns nil at a primary. The lag goes on growing if the workers stop.
// There is none while the standby has lost files, which may be of any age.
func (v *View) describeStandby(c *config.Config, now time.Time, lost int64) *api.Standby {
	if !c.Site.Standby {
		return nil
	}
	s := &api.Standby{Source: c.Site.Source.Cluster}
	if heard := v.standby.Load(); heard != nil && heard.roleAt == c.Site.RoleAt && heard.brokenAt == c.Site.BrokenAt {
		s.Reported, s.StandbyReport = true, heard.StandbyReport
	}
	if lost > 0 {
		s.Resolved = time.Time{}
	}
	if !s.Resolved.IsZero() {
		s.Lag = new(max(0, now.Sub(s.Resolved).Seconds()))
	}
	return s
}
