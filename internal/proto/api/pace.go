package api

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// This file decides which servers are slow. It sends nothing and reads no clock.

const (
	// A timing is slow if it is over slowerBy times the fleet's median, and some slack more.
	// So an overload or a bad day of the whole fleet names nobody.
	slowerBy             = 3
	tripSlack, syncSlack = 10 * time.Millisecond, 5 * time.Millisecond
	// leastWatchers keeps one bad link from counting against either of its ends.
	leastWatchers = 2
)

// SlowCause says what makes a server slow.
type SlowCause string

// The causes.
const (
	SlowCPU  SlowCause = "cpu"  // the process does not run: it is throttled, paused, swapping or starved
	SlowLink SlowCause = "link" // it runs, and its messages are late
	SlowDisk SlowCause = "disk"
	// SlowUnknown is SlowCPU or SlowLink, of a server that has told no timings of its own.
	SlowUnknown SlowCause = "unknown"
)

// Pace is how quickly a server has answered in the last few seconds. A timing is zero while it is unknown.
type Pace struct {
	Slow  bool      `json:"slow"`
	Cause SlowCause `json:"slow_cause,omitempty"`
	// RoundTrip is how long its peers wait for an answer that needs no work.
	RoundTrip time.Duration `json:"round_trip_ns"`
	// Sync is how long even the quickest syncs take in SyncDir, which is on its slowest disk.
	Sync    time.Duration `json:"sync_ns"`
	SyncDir string        `json:"sync_dir,omitempty"`
}

// Why is for a Pace that is Slow.
func (p Pace) Why() string {
	wait := p.RoundTrip.Round(time.Millisecond)
	switch p.Cause {
	case SlowCPU:
		return fmt.Sprintf("its process is not running all the time, and its peers wait %v for any answer", wait)
	case SlowLink:
		return fmt.Sprintf("its link is slow, and its peers wait %v for any answer", wait)
	case SlowDisk:
		return fmt.Sprintf("the disk of %s takes %v for a sync", p.SyncDir, p.Sync.Round(time.Millisecond))
	default:
		return fmt.Sprintf("its peers wait %v for any answer", wait)
	}
}

// slowFrom returns the limit for one of some timings that should be alike.
func slowFrom(timings []time.Duration, slack time.Duration) time.Duration {
	if len(timings) == 0 {
		return 0
	}
	return slack + slowerBy*median(timings)
}

// median takes the lower of two, so that half of the servers can be slow.
func median(timings []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(timings))[(len(timings)-1)/2]
}

// JudgePaces takes the timings of the servers that are up, which are nil for a server that has told none.
//
// A slow server finds all its peers slow. So a server's round trip is the best that any of its watchers has measured.
func JudgePaces(all map[config.ServerID]*wire.Timings) map[config.ServerID]Pace {
	seen := map[config.ServerID][]time.Duration{}
	syncs := map[bool][]time.Duration{} // first disks are compared with first disks
	for _, t := range all {
		if t == nil {
			continue
		}
		for _, trip := range t.RoundTrips {
			seen[trip.To] = append(seen[trip.To], trip.Took)
		}
		for _, d := range t.Syncs {
			syncs[d.First] = append(syncs[d.First], d.Took)
		}
	}
	trips := map[config.ServerID]time.Duration{}
	for id := range all {
		if len(seen[id]) >= leastWatchers {
			trips[id] = slices.Min(seen[id])
		}
	}
	tripLimit := slowFrom(slices.Collect(maps.Values(trips)), tripSlack)
	syncLimits := map[bool]time.Duration{true: slowFrom(syncs[true], syncSlack), false: slowFrom(syncs[false], syncSlack)}

	paces := make(map[config.ServerID]Pace, len(all))
	for id, t := range all {
		p := Pace{RoundTrip: trips[id]}
		if t != nil {
			p.judgeDisks(t.Syncs, syncLimits)
		}
		switch {
		case p.RoundTrip <= tripLimit:
		case t == nil:
			p.Cause = SlowUnknown
		case 4*t.Late >= p.RoundTrip:
			p.Cause = SlowCPU
		default:
			p.Cause = SlowLink
		}
		p.Slow = p.Cause != ""
		paces[id] = p
	}
	return paces
}

// judgeDisks picks the slowest of the disks that are over their limit, or else of all.
func (p *Pace) judgeDisks(disks []wire.DiskSync, limits map[bool]time.Duration) {
	for _, d := range disks {
		switch slow := d.Took > limits[d.First]; {
		case slow && (p.Cause == "" || d.Took > p.Sync):
			p.Cause, p.Sync, p.SyncDir = SlowDisk, d.Took, d.Dir
		case p.Cause == "" && d.Took > p.Sync:
			p.Sync, p.SyncDir = d.Took, d.Dir
		}
	}
}
