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
	// They are hurt if that is over harm times what is usual, or over doubt times it twice running.
	doubt, harm = 1.25, 2

	// An allowance below 1 is the share of the time for which one request may be running.
	firstAllowance, leastAllowance = 2, 0.2
	// The clients of a closed loop have all joined the queue this long after it is restrained.
	gathering = 200 * time.Millisecond
	// A restraint ends when it has held nothing back for this long.
	needless = time.Second
)

// noise finds a flow that makes the others slow, and how many of its requests may run at once without doing so.
type noise struct {
	restrained   flowID
	allowance    float64 // how many of the restrained flow's requests may run
	unrestrained float64
	restUntil    time.Duration
	age          time.Duration // of the restraint
	unused       time.Duration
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
	doubted  bool // at the last judgment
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

// tick ends a span. backlog is how many of the restrained flow's requests wait, the first of them for so long.
func (n *noise) tick(span time.Duration, backlog int, waited time.Duration, withinCapacity bool) {
	n.findDominant(span)
	if n.unused += span; backlog > 0 {
		n.unused = 0
	}
	if n.age += span; n.restrained == 0 || n.unused > needless {
		n.restrained, n.gathered = 0, 0
	} else if n.age <= gathering || !withinCapacity {
		n.gathered = min(backlog, maxWaiting/2)
	}
	// Restraint may delay a flow that the server could serve in full, but must not get its requests refused.
	spared := withinCapacity && (backlog >= longQueue+n.gathered || waited > maxWait/2)
	if spared {
		n.relax(n.allowance)
	}
	if n.unjudged += span; n.seen < enoughWaits && n.unjudged < judgeEvery {
		return
	}
	n.judge(spared)
}

func (n *noise) judge(spared bool) {
	waits := n.waits[:min(n.seen, mostWaits)]
	n.seen, n.unjudged = 0, 0
	if len(waits) == 0 {
		n.relax(n.allowance)
		return
	}
	slices.Sort(waits)
	wait := waits[(len(waits)-1)*9/10]
	if n.usual == 0 {
		n.usual = wait
		return
	}
	ratio := float64(wait) / float64(n.usual)
	hurt := ratio > harm || ratio > doubt && n.doubted
	switch n.doubted = ratio > doubt; {
	case n.restrained != n.dominant && ratio > harm && n.streak >= dominantTicks:
		n.restrained, n.allowance, n.age, n.unused = n.dominant, firstAllowance, 0, 0
	case ratio < 1.0/harm && n.restrained == 0:
		n.usual += (wait - n.usual) / 4 // a busy spell must not leave the others unprotected for long
	case n.restrained == 0 && (!n.doubted || n.dominant == 0):
		n.usual += (min(wait, harm*n.usual) - n.usual) / 16
	case n.restrained == 0:
	case hurt && (spared || n.allowance == leastAllowance):
		n.usual += n.usual / 256 // restraint can do no more, so the waits are becoming the usual ones
	case hurt:
		n.allowance = max(n.allowance/2, leastAllowance)
	case !n.doubted:
		n.relax(max(n.allowance/8, min(n.allowance/4, 1)))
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

func (n *noise) relax(by float64) { n.allowance = min(n.allowance+by, n.unrestrained) }
