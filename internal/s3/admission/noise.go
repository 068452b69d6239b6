package admission

import (
	"slices"
	"time"
)

const (
	// A flow with a streak of dominantTicks is restrained if the others are hurt.
	dominantTicks = 3
	// One that surges is restrained on suspicion, once it has a surgePart of the places. It is let go if the others are silent for lonely.
	surgePart = 1.0 / 16
	lonely    = 200 * time.Millisecond

	// The other flows are judged by the 90th percentile of their waits, once there are enough, or it has been long enough.
	enoughWaits, mostWaits = 12, 128
	judgeEvery             = 500 * time.Millisecond
	// They are hurt if that is over harm times what is usual, or over doubt times it twice running.
	doubt, harm = 1.25, 2

	// An allowance below 1 is the share of the time for which one request may be running.
	firstPerCore, leastAllowance = 0.25, 0.2
	// The clients of a closed loop have all joined the queue this long after it is restrained.
	gathering = 200 * time.Millisecond
	// A restraint ends when it has held nothing back for this long.
	needless = time.Second
)

// noise finds a flow that makes the others slow, and how many of its requests may run at once without doing so.
type noise struct {
	restrained          flowID
	allowance           float64 // how many of the restrained flow's requests may run
	first, unrestrained float64
	suspected           bool // it has done no harm yet, so its allowance doubles
	restUntil           time.Duration
	age                 time.Duration // of the restraint
	unused              time.Duration
	// gathered is the backlog that a closed loop, or a flood that has run out of connections, has brought.
	// Such a backlog does not grow, so nothing need be done about it.
	gathered int

	usage

	waits    [mostWaits]time.Duration // a ring of those of the other flows
	seen     int
	unjudged time.Duration
	usual    time.Duration
	doubted  bool // at the last judgment
}

// limiting reports whether a restraint keeps the server from serving all that it could.
func (n *noise) limiting() bool { return n.restrained != 0 && n.allowance < n.unrestrained }

func (n *noise) limit(now time.Duration) int {
	if now < n.restUntil {
		return 0
	}
	return max(int(n.allowance), 1)
}

// arrive restrains a flow that surges among others. By the time that harm could be seen, it would have filled the server.
func (n *noise) arrive(flow flowID, running, allRunning int, now time.Duration) {
	n.sent[flow.slot()]++
	if n.restrained == 0 && float64(running) >= surgePart*n.unrestrained && n.surges(flow, running, allRunning) && n.usual != 0 && now-n.aloneSince(flow) < lonely {
		n.restrain(flow, true)
	}
}

func (n *noise) restrain(flow flowID, suspected bool) {
	n.restrained, n.suspected, n.allowance, n.age, n.unused = flow, suspected, n.first, 0, 0
}

func (n *noise) observe(flow flowID, now, ran, wait time.Duration) {
	if flow == n.restrained && n.allowance < 1 {
		n.restUntil = now + min(time.Duration(float64(ran)*(1/n.allowance-1)), tick)
	}
	n.usage.observe(flow, now, ran)
	if flow != n.restrained && flow != n.dominant {
		n.waits[n.seen%mostWaits] = wait
		n.seen++
	}
}

// excuse is for a turn that was spent waiting for a client. That time is no flow's fault, but it is part of the total,
// or a small flow among slow clients would seem to dominate. Restraint does nothing against such a flow, so it is eased.
func (n *noise) excuse(flow flowID, ran time.Duration) {
	n.total += ran
	if flow == n.restrained {
		n.relax(1)
	}
}

// tick ends a span. backlog is how many of the restrained flow's requests wait, the first of them for so long.
// blameless is whether the load is one that the server was coping with before the restraint.
func (n *noise) tick(now, span time.Duration, backlog int, waited time.Duration, blameless bool) {
	n.usage.tick(span)
	n.unused += span
	if backlog > 0 {
		n.unused = 0
	}
	n.age += span
	if n.restrained == 0 || n.unused > needless || n.suspected && now-n.aloneSince(n.restrained) > lonely {
		n.restrained, n.gathered = 0, 0
	} else if n.age <= gathering || !blameless {
		n.gathered = min(backlog, maxWaiting/2)
	}
	// Restraint may delay such a load, or a closed loop, but must not get its requests refused.
	spared := blameless && backlog >= longQueue+n.gathered || backlog <= longQueue && waited > maxWait/2
	if spared {
		n.relax(n.allowance)
	}
	n.unjudged += span
	if n.seen < enoughWaits && n.unjudged < judgeEvery {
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
	n.doubted = ratio > doubt
	switch {
	case n.restrained != n.dominant && ratio > harm && n.streak >= dominantTicks:
		n.restrain(n.dominant, false)
	case ratio < 1.0/harm && n.restrained == 0:
		n.usual += (wait - n.usual) / 4 // a busy spell must not leave the others unprotected for long
	case n.restrained == 0 && (!n.doubted || n.dominant == 0):
		n.usual += (min(wait, harm*n.usual) - n.usual) / 16
	case n.restrained == 0:
	case spared && !n.limiting(): // the server is at its capacity, and is finding out whether the flow fits
	case hurt && (spared || n.allowance == leastAllowance):
		n.usual += n.usual / 256 // restraint can do no more, so the waits are becoming the usual ones
	case hurt:
		n.allowance, n.suspected = max(n.allowance/min(ratio, 2), leastAllowance), false
	case !n.doubted && n.suspected:
		n.relax(n.allowance)
	case !n.doubted:
		n.relax(max(n.allowance/8, min(n.allowance/4, 1)))
	}
}

func (n *noise) relax(by float64) { n.allowance = min(n.allowance+by, n.unrestrained) }
