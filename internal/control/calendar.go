package control

import (
	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
)

// stepCalendar adds the time that this controller has counted. A step that is not written is lost, which only
// delays expiry. If the cluster's time has gone back, that is noted at once: new files now get old dates.
// The calendar believes all dates from before its first step, so it begins with the first bucket, rules or none.
func (t *controller) stepCalendar(d *core.Draft) {
	if !d.Timed {
		return
	}
	if d.Config.KeepsSourcesCalendar() {
		t.stepped = d.Elapsed
		return
	}
	calendar, tick := d.Config.Calendar, d.Config.Settings.CalendarTick()
	step := config.CalendarStep{Passed: d.Elapsed - max(t.stepped, t.Began), Now: d.Now}
	if calendar == nil && hasBuckets(d) || calendar != nil && step.Passed >= tick || calendar.WentBack(step, d.Config.CalendarLeeway()) {
		t.stepped, d.Delta.Calendar = d.Elapsed, &step
	}
}

func hasBuckets(d *core.Draft) bool {
	for range d.Config.Buckets() {
		return true
	}
	return len(d.Delta.CreateBuckets) > 0
}
