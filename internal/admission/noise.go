package admission

import (
	"slices"
	"time"
)

const (
	// A flow dominates if it has dominantShare of the time that requests run, and on average dominantRunning running.
	dominantShare   = 0.75
	dominantRunning = 4
	dominantTicks   = 3

	// The other flows are judged by the 90th percentile of their waits, once there are enough, or it has been long enough.
	enoughWaits, mostWaits = 12, 128
	judgeEvery             = 500 * time.Millisecond
	// They are hurt if that is over tolerance times what is usual.
	tolerance = 1.25

	// An allowance below 1 is the share of the time for which one request may be running.
	firstAllowance, leastAllowance = 2, 0.2
	// The clients of a closed loop have all joined the queue this long after it is restrained.
	gathering = 200 * time.Millisecond
)

// noise finds a flow that makes the others slow, and how many of its requests may run at once without doing so.
type noise struct {
	restrained   flowID
	allowance    float64 // how many of the restrained flow's requests may run
	unrestrained float64
	restUntil    time.Duration
	age          time.Duration // of the restraint
	// gathered is the backlog that a closed loop, or a flood that has run out of connections, has brought.
	// Such a backlog does not grow, so nothing need be done about it.
	gathered int

	busy     [flows]time.Duration // in this tick
	total    time.Duration
	busiest  flowID
	dominant flowID
	streak   int // the ticks for which it has been

	waits    [mostWaits]time.Duration // a ring of those of the other flows
	seen     int
	unjudged time.Duration
	usual    time.Duration
}

func (n *noise) limit(now time.Duration) int {
	if now < n.restUntil {
		return 0
	}
	return max(int(n.allowance), 1)
}

func (n *noise) observe(flow flowID, now, ran, wait time.Duration) {
	if flow == n.restrained && n.allowance < 1 {
		n.restUntil = now + min(time.Duration(float64(ran)*(1/n.allowance-1)), tick)
	}
	n.total += ran
	if n.busy[flow] += ran; n.busy[flow] > n.busy[n.busiest] {
		n.busiest = flow
	}
	if flow != n.restrained && flow != n.dominant {
		n.waits[n.seen%mostWaits] = wait
		n.seen++
	}
}

// tick ends a span. backlog is how many of the restrained flow's requests wait.
func (n *noise) tick(span time.Duration, backlog int, withinCapacity bool) {
	n.findDominant(span)
	if n.age += span; n.restrained == 0 {
		n.gathered = 0
	} else if n.age <= gathering || !withinCapacity {
		n.gathered = min(backlog, maxWaiting/2)
	}
	// Restraint may delay a flow that the server could serve in full, but must not get its requests refused.
	spared := backlog >= longQueue+n.gathered && withinCapacity
	if spared {
		n.allowance = min(2*n.allowance, n.unrestrained)
	}
	if n.unjudged += span; n.seen < enoughWaits && n.unjudged < judgeEvery {
		return
	}
	waits := n.waits[:min(n.seen, mostWaits)]
	n.seen, n.unjudged = 0, 0
	if len(waits) == 0 {
		n.relax(n.allowance, backlog)
		return
	}
	slices.Sort(waits)
	wait := waits[(len(waits)-1)*9/10]
	hurt := n.usual > 0 && float64(wait) > tolerance*float64(n.usual)
	switch {
	case n.restrained != 0 && !hurt:
		n.relax(max(n.allowance/8, min(n.allowance/4, 1)), backlog)
	case n.restrained != 0 && (spared || n.allowance == leastAllowance):
		n.usual += n.usual / 256 // restraint can do no more, so the waits are becoming the usual ones
	case n.restrained != 0:
		n.allowance = max(n.allowance/2, leastAllowance)
	case hurt && n.streak >= dominantTicks:
		n.restrained, n.allowance, n.age = n.dominant, firstAllowance, 0
	case n.usual == 0:
		n.usual = wait
	case !hurt || n.dominant == 0:
		n.usual += (min(wait, 2*n.usual) - n.usual) / 16
	}
}

func (n *noise) findDominant(span time.Duration) {
	if n.total == 0 {
		return
	}
	switch busy := n.busy[n.busiest]; {
	case busy < dominantRunning*span || float64(busy) < dominantShare*float64(n.total):
		n.dominant, n.streak = 0, 0
	case n.busiest != n.dominant:
		n.dominant, n.streak = n.busiest, 1
	default:
		n.streak++
	}
	clear(n.busy[:])
	n.total = 0
}

// relax raises the allowance, and ends the restraint once that holds nothing back.
func (n *noise) relax(by float64, backlog int) {
	if n.allowance = min(n.allowance+by, n.unrestrained); n.allowance == n.unrestrained && backlog == 0 {
		n.restrained = 0
	}
}
