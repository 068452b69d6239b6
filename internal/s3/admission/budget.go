package admission

import "time"

const (
	// A refusal costs about a third of a small request, so refusing all of an overload could leave time for little else.
	// Past so many a second for each core, refusals come up to refusalDelay late, which holds back any client whose connections are bounded.
	refusalsPerCore = 500
	refusalDelay    = 2 * time.Second
	// A lane whose queue would take urgentWait may refuse urgency times as many. Or the slowest server would gather every connection.
	urgentWait, urgency = 500 * time.Millisecond, 4
	// Other lanes leave this much of the budget to an urgent one. Requests come in bursts, whose many reads would take it all.
	urgentReserve = tick / 2
	// On a server so slow that the least queue takes slowWait, up to mostHeld requests wait instead, until it is urgent.
	slowWait, mostHeld = 100 * time.Millisecond, maxWaiting / 2
)

// budget bounds the rate of refusals. Each takes gap from it, and it is spent until the time until.
type budget struct{ gap, until time.Duration }

func (b *budget) cost(l *lane) time.Duration {
	if l.id != floods && l.takes(urgentWait) {
		return b.gap / urgency
	}
	return b.gap
}

// holdsBack reports whether a request should wait because the budget is spent. Once it is overdrawn, the queue is kept short
// until the clients relent.
func (b *budget) holdsBack(l *lane, now time.Duration) bool {
	needed := b.cost(l)
	if l.id != floods && !l.takes(urgentWait) {
		needed = urgentReserve
	}
	spent, overdrawn := b.until+needed > now, b.until > now
	return spent && !overdrawn && l.served*slowWait.Seconds() < crowded && len(l.waiting) < mostHeld
}

// spend returns how late a refusal must be.
func (b *budget) spend(l *lane, now time.Duration) time.Duration {
	saved := refusalDelay // clears the backlog of a slight overload
	if excess := (l.offered - l.served) * b.gap.Seconds(); excess > 2 || l.id == floods {
		saved = tick // a burst would clear nothing, and take the cores from other requests
	}
	b.until = min(max(b.until, now-saved)+b.cost(l), now+refusalDelay)
	return max(b.until-now, 0)
}
