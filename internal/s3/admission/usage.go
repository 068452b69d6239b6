package admission

import "time"

const (
	// A flow dominates if it has dominantShare of the time that requests run, and on average dominantRunning running.
	dominantShare   = 0.75
	dominantRunning = 4
	// Each tick in which it does counts for it, up to longestStreak, and each other one against it.
	longestStreak = 6

	// A flow surges if it has lately sent under smallShare of the requests, now sends surgeFactor times as many, and has
	// dominantShare of those running, which is surgeFactor times as many as all flows together have lately had.
	smallShare  = 0.25
	surgeFactor = 3
	habit       = 500 * time.Millisecond // the half-life of "lately"
)

// usage is how the server's time is divided among the flows.
type usage struct {
	busy  [slots]time.Duration // in this tick
	total time.Duration
	// If a flow has most of the total, it is the candidate: this is the majority vote of Boyer and Moore.
	candidate flowID
	lead      time.Duration

	dominant flowID
	streak   int // 0 if and only if none is

	sent                         [slots]int32   // in this tick
	sentLately                   [slots]float64 // in a tick
	allSentLately, runningLately float64

	last                   flowID // to end a request
	lastEnded, othersEnded time.Duration
}

func (u *usage) observe(flow flowID, now, ran time.Duration) {
	u.busy[flow.slot()] += ran
	u.total += ran
	if flow == u.candidate {
		u.lead += ran
	} else {
		u.lead -= ran
		if u.lead < 0 {
			u.candidate, u.lead = flow, -u.lead
		}
	}
	if flow != u.last {
		u.last, u.othersEnded = flow, u.lastEnded
	}
	u.lastEnded = now
}

// aloneSince is when a request of any other flow last ended.
func (u *usage) aloneSince(flow flowID) time.Duration {
	if flow == u.last {
		return u.othersEnded
	}
	return u.lastEnded
}

// surges is false for a flow whose requests pile up only because they are slow, for a large one whose requests come all at
// once after a pause, and for one that takes over from another, as when a job goes from bucket to bucket.
func (u *usage) surges(flow flowID, running, allRunning int) bool {
	return u.sentLately[flow.slot()] < smallShare*u.allSentLately && float64(u.sent[flow.slot()]) >= surgeFactor*u.sentLately[flow.slot()] &&
		float64(running) >= max(dominantShare*float64(allRunning), surgeFactor*u.runningLately)
}

func (u *usage) tick(span time.Duration) {
	weight, ticks := 1-remains(span, habit), float64(span)/float64(tick)
	u.allSentLately = 0
	for slot, lately := range &u.sentLately {
		u.sentLately[slot] = max(lately+weight*(float64(u.sent[slot])/ticks-lately), 1e-9) // subnormal numbers are slow
		u.allSentLately += u.sentLately[slot]
	}
	u.runningLately += weight * (float64(u.total)/float64(span) - u.runningLately)

	switch busy := u.busy[u.candidate.slot()]; {
	case u.total == 0:
	case busy < dominantRunning*span || float64(busy) < dominantShare*float64(u.total):
		u.streak = max(u.streak-1, 0)
		if u.streak == 0 {
			u.dominant = 0
		}
	case u.candidate != u.dominant:
		u.dominant, u.streak = u.candidate, 1
	default:
		u.streak = min(u.streak+1, longestStreak)
	}
	u.total, u.lead = 0, 0
	clear(u.busy[:])
	clear(u.sent[:])
}
