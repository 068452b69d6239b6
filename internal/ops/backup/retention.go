package backup

import (
	"slices"
	"time"
)

// expired returns the snapshots that were not the newest at any time within keep, oldest first.
// The span is counted back from the newest's end if that is before now, so a job that has stopped loses nothing.
func expired(snapshots []*head, now time.Time, keep time.Duration) (old []*head) {
	if len(snapshots) == 0 {
		return nil
	}
	newest := snapshots[len(snapshots)-1]
	horizon := slices.MinFunc([]time.Time{now, newest.Ended}, time.Time.Compare).Add(-keep)
	for i, h := range snapshots[:len(snapshots)-1] {
		if successor := snapshots[i+1]; !successor.Ended.After(horizon) && !h.Ended.After(horizon) {
			old = append(old, h)
		}
	}
	return old
}

// breakAfter returns a snapshot that has found a break since h, if h is the last before it or is its base.
// That is h itself if the break came during its run.
func breakAfter(snapshots []*head, h *head) *head {
	if h.SpansBreak {
		return h
	}
	for i, later := range snapshots[1:] {
		if later.Break != "" && (snapshots[i] == h || later.Base == h.Name) {
			return later
		}
	}
	return nil
}
