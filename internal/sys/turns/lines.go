package turns

import (
	"cmp"
	"container/heap"
	"container/list"
)

// A line is longer than another only if it has this fraction of all waiting work more. Among many short lines, the longest is
// merely the one with the largest request, and refusing that would turn an overload against large requests.
const clearlyLonger = 16

// line is one bucket's waiters, oldest first.
type line struct {
	bucket  uint64
	turns   list.List
	waiting Work
	// done is the time on the lines' clock up to which the bucket has been served.
	done  Work
	born  uint64 // breaks ties
	index int    // in the heap
}

func (l *line) first() *Turn { return l.turns.Front().Value.(*Turn) }

// due is when its first turn would be finished.
func (l *line) due() Work {
	if l.turns.Len() == 0 {
		return l.done
	}
	return l.done + l.first().Work
}

// lines is self-clocked fair queueing: the line that is due first is served, and the clock moves to that time.
// So every bucket that keeps waiting gets the same work done, and one that asks for little goes almost at once.
// An empty line is kept while it is ahead of the clock, so that work which is charged afterwards counts.
type lines struct {
	urgent  line
	of      map[uint64]*line
	byDue   byDue
	clock   Work
	born    uint64
	longest *line // of those that have had an arrival lately

	waiters int
	waiting Work
}

func (s *lines) lineOf(bucket uint64) *line {
	l := s.of[bucket]
	if l == nil {
		s.born++
		l = &line{bucket: bucket, done: s.clock, born: s.born}
		s.of[bucket] = l
		heap.Push(&s.byDue, l)
	}
	return l
}

func (s *lines) add(t *Turn) {
	l := &s.urgent
	if !t.Urgent {
		l = s.lineOf(t.Bucket)
	}
	t.line, t.place = l, l.turns.PushBack(t)
	s.count(l, 1, t.Work)
	if !t.Urgent {
		s.compare(l)
	}
}

func (s *lines) remove(t *Turn) {
	l := t.line
	l.turns.Remove(t.place)
	t.line, t.place = nil, nil
	s.count(l, -1, -t.Work)
}

func (s *lines) count(l *line, waiters int, work Work) {
	s.waiters += waiters
	s.waiting += work
	l.waiting += work
	switch {
	case s.waiters == 0:
		for len(s.byDue) > 0 {
			s.forget(s.byDue[len(s.byDue)-1])
		}
	case l == &s.urgent:
	case l.turns.Len() == 0 && l.done <= s.clock:
		s.forget(l)
	default:
		heap.Fix(&s.byDue, l.index)
	}
}

func (s *lines) forget(l *line) {
	heap.Remove(&s.byDue, l.index)
	delete(s.of, l.bucket)
}

// next returns whose turn it is. Somebody must be waiting.
func (s *lines) next() *Turn {
	if s.urgent.turns.Len() > 0 {
		return s.urgent.first()
	}
	for s.byDue[0].turns.Len() == 0 {
		s.forget(s.byDue[0])
	}
	return s.byDue[0].first()
}

func (s *lines) serve(t *Turn) {
	if !t.Urgent {
		t.line.done += t.Work
		s.clock = max(s.clock, t.line.done)
	}
	s.remove(t)
}

func (s *lines) charge(bucket uint64, more Work, mostLines int) {
	if s.of[bucket] == nil && len(s.of) >= mostLines {
		return
	}
	l := s.lineOf(bucket)
	l.done += more
	heap.Fix(&s.byDue, l.index)
}

func (s *lines) compare(l *line) {
	if s.longest == nil || l.waiting > s.longest.waiting {
		s.longest = l
	}
}

// lastOfLongest returns the newest turn of the longest line, or nil if that is not clearly longer than the bucket's own.
func (s *lines) lastOfLongest(bucket uint64) *Turn {
	var own Work
	if l := s.of[bucket]; l != nil {
		own = l.waiting
		s.compare(l)
	}
	if s.longest == nil || s.longest.turns.Len() < 2 || s.longest.waiting <= own+s.waiting/clearlyLonger {
		return nil
	}
	return s.longest.turns.Back().Value.(*Turn)
}

// byDue is a heap.
type byDue []*line

func (h byDue) Len() int { return len(h) }

func (h byDue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].due(), h[j].due()), cmp.Compare(h[i].born, h[j].born)) < 0
}

func (h byDue) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byDue) Push(x any) {
	l := x.(*line)
	l.index = len(*h)
	*h = append(*h, l)
}

func (h *byDue) Pop() any {
	last := len(*h) - 1
	(*h)[last] = nil
	*h = (*h)[:last]
	return nil
}
