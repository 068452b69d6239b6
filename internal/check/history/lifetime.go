package history

import (
	"slices"
	"time"
)

const never = time.Duration(1<<63 - 1)

// lifetime is a put and the reads that found its value. The value was in place by the time that the first of them ended,
// and still in place when the last of them began.
type lifetime struct {
	put         *event
	first, last *event // first is nil if the put's outcome is unknown and nobody saw its value
}

func (r *lifetime) from() time.Duration  { return r.first.end }
func (r *lifetime) until() time.Duration { return r.last.start }

// lasting reports whether the value must have stayed in place for a while. If not, one instant suffices.
func (r *lifetime) lasting() bool { return r.first != nil && r.from() < r.until() }

// mayWrite reports whether e is a write that may have taken effect.
func (e *event) mayWrite() bool { return e.writes() && (e.outcome == OK || e.outcome.Undecided()) }

// deadline is the time by which e has taken effect.
func (e *event) deadline() time.Duration {
	if e.outcome.Undecided() {
		return never
	}
	return e.end
}

// found returns the value that e proves the key held at some instant while it ran.
func (e *event) found() (Value, bool) {
	switch {
	case e.outcome != OK:
		return Absent, false
	case !e.writes():
		return e.value, true
	case e.condition == IfMatch:
		return e.match, true
	default:
		return Absent, e.condition == IfAbsent
	}
}

// lifetimes matches every read with the put that it saw.
func (t *timeline) lifetimes(byStart []*event) (map[Value]*lifetime, *Violation) {
	lifetimes := map[Value]*lifetime{}
	for _, e := range byStart {
		if e.kind != Put {
			continue
		}
		if lifetimes[e.value] != nil || e.value == Absent || e.value == Garbled {
			return nil, t.violation(Inconclusive, "a put was recorded without a value of its own", e)
		}
		lifetimes[e.value] = &lifetime{put: e, last: e}
		if e.outcome == OK {
			lifetimes[e.value].first = e
		}
	}
	for _, e := range byStart {
		value, ok := e.found()
		if !ok || value == Absent {
			continue
		}
		r := lifetimes[value]
		switch {
		case r == nil:
			return nil, t.violation(WrongBytes, "nobody put this content under this key", e)
		case !r.put.mayWrite():
			return nil, t.violation(Phantom, "a put that was turned down took effect", r.put, e)
		case e.end < r.put.start:
			return nil, t.violation(Phantom, "a value was found before it was sent", r.put, e)
		}
		if r.first == nil || e.end < r.first.end {
			r.first = e
		}
		if e.start > r.last.start {
			r.last = e
		}
	}
	return lifetimes, nil
}

// foundAgain explains that r's value was found again after the operation by had ended r. If by belongs to another
// lifetime, that is next.
func (t *timeline) foundAgain(r *lifetime, by *event, next *lifetime) *Violation {
	evidence := []*event{r.put, r.first, by, r.last}
	if next != nil {
		evidence = append(evidence, next.put)
	}
	if r.last.writes() {
		return t.violation(WrongCondition, "a write was let through on a value that had been replaced", evidence...)
	}
	if next != nil {
		switch {
		case next.put.start <= r.from():
			return t.violation(TwoWinners, "the key went from one value to another and back", evidence...)
		case next.until() < r.until():
			return t.violation(LostWrite, "an older value took the place of a write, which was never seen again", evidence...)
		default:
			return t.violation(StaleRead, "an older value was found after a newer one was in place", evidence...)
		}
	}
	i := slices.IndexFunc(t.events, func(e event) bool {
		return e.kind == Delete && e.mayWrite() && e.start <= by.end && e.deadline() >= r.put.start
	})
	if by.kind == Delete {
		return t.violation(Resurrection, "a file was found after it had been deleted", evidence...)
	}
	if i >= 0 {
		return t.violation(Resurrection, "a file was gone and came back", append(evidence, &t.events[i])...)
	}
	return t.violation(StaleRead, "a file was missing for a while, and nobody had deleted it", evidence...)
}
