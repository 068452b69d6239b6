package control

import (
	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
)

// stepCalendar adds the time that this controller has counted. A step that is not written is lost, which only
// delays expiry. If the cluster's time has gone back, that is noted at once: new files now get old dates.
func (t *controller) stepCalendar(d *core.Draft) {
	if !d.Timed {
		return
	}
	step := config.CalendarStep{Passed: d.Elapsed - max(t.stepped, t.Began), Now: d.Now}
	if tick := d.Config.Settings.CalendarTick(); step.Passed < tick && !d.Config.Calendar.WentBack(step, tick) {
		return
	}
	t.stepped = d.Elapsed
	if d.Config.Calendar != nil || hasLifecycleRules(d.Config) { // a cluster that never has any stays idle
		d.Delta.Calendar = &step
	}
}

func hasLifecycleRules(c *config.Config) bool {
	for b := range c.Buckets() {
		if len(b.Lifecycle) > 0 {
			return true
		}
	}
	return false
}
