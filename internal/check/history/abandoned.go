package history

import (
	"slices"
	"sort"
	"time"
)

// lastOrdered is the instant after which a write that begins must come after e.
func (e *event) lastOrdered() time.Duration {
	if e.outcome == Abandoned {
		return e.end
	}
	return e.deadline()
}

// inEffect is a write that is known to have taken effect by some instant.
type inEffect struct {
	write *event
	by    time.Duration
	// proof is the write's own answer, or the first read that found its value.
	proof *event
}

// successors finds writes by when they began.
type successors struct {
	starts []time.Duration
	// soonest[i] is, of the writes from the ith on, the one that took effect first.
	soonest []inEffect
}

func newSuccessors(byStart []*event, lifetimes map[Value]*lifetime, include func(*event) bool) successors {
	var s successors
	for _, e := range byStart {
		var proof *event
		switch {
		case !e.mayWrite() || !include(e):
		case e.kind == Put:
			proof = lifetimes[e.value].first
		case e.outcome == OK:
			proof = e
		}
		if proof != nil {
			s.starts, s.soonest = append(s.starts, e.start), append(s.soonest, inEffect{e, proof.end, proof})
		}
	}
	for i := len(s.soonest) - 2; i >= 0; i-- {
		if s.soonest[i+1].by < s.soonest[i].by {
			s.soonest[i] = s.soonest[i+1]
		}
	}
	return s
}

// between returns a write that began after one instant and had taken effect before another.
func (s successors) between(after, before time.Duration) (inEffect, bool) {
	i := sort.Search(len(s.starts), func(i int) bool { return s.starts[i] > after })
	if i == len(s.starts) || s.soonest[i].by >= before {
		return inEffect{}, false
	}
	return s.soonest[i], true
}

// checkAbandoned checks that an abandoned write comes before every write that began after its connection was closed.
// Linearizability alone does not require this: it lets a write of unknown outcome take effect at any later time.
func (t *timeline) checkAbandoned(byStart []*event, lifetimes map[Value]*lifetime) *Violation {
	if !slices.ContainsFunc(byStart, func(e *event) bool { return e.outcome == Abandoned }) {
		return nil
	}
	writes := newSuccessors(byStart, lifetimes, func(*event) bool { return true })
	for _, e := range byStart {
		if e.kind != Put || e.outcome != Abandoned {
			continue
		}
		last := lifetimes[e.value].last
		if later, ok := writes.between(e.end, last.start); ok {
			return t.violation(UndoneWrite, "an abandoned put was found after a later write", e, later.write, later.proof, last)
		}
	}
	return t.checkAbandonedDeletes(byStart, newSuccessors(byStart, lifetimes, func(e *event) bool { return e.kind == Put }))
}

// checkAbandonedDeletes looks for a read that found no file after a put which no delete can have followed.
func (t *timeline) checkAbandonedDeletes(byStart []*event, puts successors) *Violation {
	var starts []time.Duration
	var latest []*event // latest[i] is, of the deletes up to the ith, the one that can come last
	for _, e := range byStart {
		if e.kind != Delete || !e.mayWrite() {
			continue
		}
		starts = append(starts, e.start)
		if n := len(latest); n > 0 && latest[n-1].lastOrdered() > e.lastOrdered() {
			e = latest[n-1]
		}
		latest = append(latest, e)
	}
	for _, e := range byStart {
		if value, ok := e.found(); !ok || value != Absent {
			continue
		}
		begun := sort.Search(len(starts), func(i int) bool { return starts[i] > e.end })
		if begun == 0 {
			continue
		}
		remove := latest[begun-1]
		if later, ok := puts.between(remove.lastOrdered(), e.start); ok {
			return t.violation(UndoneWrite, "a file is gone, and every delete came before its put", remove, later.write, later.proof, e)
		}
	}
	return nil
}
