package history

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxOpen bounds the operations of one key that can be undecided at once.
	maxOpen = 256
	// maxWorlds bounds the orders that are explored for one answer. Past either bound the verdict is Inconclusive.
	maxWorlds = 200_000
)

// slots is a set of indexes into search.open.
type slots [maxOpen / 64]uint64

func (s slots) has(i int) bool { return s[i/64]>>(i%64)&1 != 0 }
func (s *slots) flip(i int)    { s[i/64] ^= 1 << (i % 64) }

// world is one way to order what has happened so far.
type world struct {
	value Value
	done  slots // the open operations that have taken effect
}

// step is an operation as the search sees it.
type step struct {
	*event
	by      time.Duration // never, if it need not take effect
	changes bool          // it writes
	result  Value         // what it leaves, if it writes
	slot    int
}

// allows reports whether the step can take effect while the key holds value.
func (s *step) allows(value Value) bool {
	if !s.writes() {
		return value == s.value
	}
	holds := s.condition == Always || s.condition == IfAbsent && value == Absent || s.condition == IfMatch && value == s.match
	return holds == s.changes
}

// search keeps every world that explains the answers so far, and lets a write take effect only when an answer needs it.
// Its cost grows with the number of concurrent writes, and only linearly with the length of the history.
type search struct {
	open      []*step // nil where a slot is free
	worlds    []world
	lifetimes map[Value]*lifetime
}

// checkConditions decides exactly whether a key with conditional writes is linearizable.
func (t *timeline) checkConditions(byStart []*event, lifetimes map[Value]*lifetime) *Violation {
	waiting := steps(byStart, lifetimes)
	due := slices.DeleteFunc(slices.Clone(waiting), func(s *step) bool { return s.by == never })
	slices.SortStableFunc(due, func(a, b *step) int { return cmp.Compare(a.by, b.by) })
	s := search{worlds: []world{{}}, lifetimes: lifetimes}
	for i, next := range due {
		for ; len(waiting) > 0 && waiting[0].start <= next.by; waiting = waiting[1:] {
			if !s.begin(waiting[0]) {
				return t.violation(Inconclusive, "too many undecided operations on a key with conditional writes", next.event)
			}
		}
		if !s.finish(next) {
			return t.violation(Inconclusive, "too many possible orders on a key with conditional writes", next.event)
		}
		if len(s.worlds) == 0 {
			var evidence []*event
			for _, recent := range due[max(0, i-5) : i+1] {
				evidence = append(evidence, recent.event)
			}
			return t.violation(WrongCondition, "no order of the writes explains the answer to: "+t.describe(next.event), evidence...)
		}
	}
	return nil
}

func steps(byStart []*event, lifetimes map[Value]*lifetime) []*step {
	matched := map[Value]bool{}
	for _, e := range byStart {
		matched[e.match] = true
	}
	var all []*step
	for _, e := range byStart {
		if !e.answered() && !e.mayWrite() {
			continue
		}
		s := &step{event: e, by: e.deadline(), changes: e.mayWrite(), result: e.value}
		if e.kind == Put && s.changes {
			if r := lifetimes[e.value]; r.first != nil {
				s.by = r.from()
			} else if !matched[e.value] {
				s.result = Garbled // nothing tells such values apart, so they share a name
			}
		}
		all = append(all, s)
	}
	return withoutImpliedReads(all)
}

// withoutImpliedReads drops each read that spans another read of the same value. It can take effect at the same instant
// as that one, so it decides nothing, and a crowd of slow reads would use up the search's slots.
func withoutImpliedReads(byStart []*step) (kept []*step) {
	soonest := map[Value]*step{} // of the reads that start no earlier, the first to end
	for _, s := range slices.Backward(byStart) {
		if !s.writes() {
			if inner := soonest[s.value]; inner != nil && inner.by <= s.by {
				continue
			}
			soonest[s.value] = s
		}
		kept = append(kept, s)
	}
	slices.Reverse(kept)
	return kept
}

func (s *search) begin(st *step) bool {
	st.slot = slices.Index(s.open, nil)
	if st.slot < 0 {
		st.slot, s.open = len(s.open), append(s.open, nil)
	}
	s.open[st.slot] = st
	return len(s.open) <= maxOpen
}

// finish keeps the worlds in which st can have taken effect by now, and frees its slot.
func (s *search) finish(st *step) bool {
	seen := map[world]bool{}
	queue := s.worlds
	s.worlds = nil
	for ; len(queue) > 0; queue = queue[1:] {
		w := s.observe(queue[0])
		if seen[w] {
			continue
		}
		seen[w] = true
		if len(seen) > maxWorlds {
			return false
		}
		if w.done.has(st.slot) {
			w.done.flip(st.slot)
			s.worlds = append(s.worlds, w)
		} else if r := s.lifetimes[w.value]; r == nil || r.until() <= st.by { // else a read of this value is yet to begin
			queue = s.appendSuccessors(queue, w)
		}
	}
	s.open[st.slot] = nil
	s.dropWasteful()
	return true
}

// observe lets every read and failed condition take effect that can. Doing so early never costs anything.
func (s *search) observe(w world) world {
	for i, st := range s.open {
		if st != nil && !st.changes && !w.done.has(i) && st.allows(w.value) {
			w.done.flip(i)
		}
	}
	return w
}

// appendSuccessors tries each write that could come next. Of several optional writes that are alike it tries one.
func (s *search) appendSuccessors(queue []world, w world) []world {
	var tried []*step
	for i, st := range s.open {
		if st == nil || !st.changes || w.done.has(i) || !st.allows(w.value) {
			continue
		}
		if st.by == never {
			alike := func(o *step) bool { return o.result == st.result && o.condition == st.condition }
			if st.result == w.value || slices.ContainsFunc(tried, alike) {
				continue
			}
			tried = append(tried, st)
		}
		next := world{value: st.result, done: w.done}
		next.done.flip(i)
		queue = append(queue, next)
	}
	return queue
}

// dropWasteful drops each world that differs from another only by having spent more optional writes.
func (s *search) dropWasteful() {
	var optional slots
	for i, st := range s.open {
		if st != nil && st.by == never {
			optional.flip(i)
		}
	}
	// A subset sorts before its supersets.
	slices.SortFunc(s.worlds, func(a, b world) int { return slices.Compare(a.done[:], b.done[:]) })
	kept := map[world][]slots{}
	s.worlds = slices.DeleteFunc(s.worlds, func(w world) bool {
		rest := world{value: w.value, done: w.done.without(optional)}
		if slices.ContainsFunc(kept[rest], func(o slots) bool { return o.without(w.done) == slots{} }) {
			return true
		}
		kept[rest] = append(kept[rest], w.done)
		return false
	})
}

func (s slots) without(o slots) slots {
	for i := range s {
		s[i] &^= o[i]
	}
	return s
}
