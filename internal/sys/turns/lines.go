package turns

import (
	"cmp"
	"container/heap"
	"container/list"
	"math"
)

// A line is longer than another only if it has over fewTurns, and this fraction of all waiting work more. Among many short lines,
// the longest is merely the one with the largest requests, and refusing that would turn an overload against those.
const fewTurns, clearlyLonger = 3, 16

// A line may be this fraction of all waiting work ahead of the others. Or a bucket that sends two large requests by chance
// would wait until every bucket had had as much.
const lead = 4

// line is one bucket's waiters, oldest first.
type line struct {
	bucket  uint64
	turns   list.List
	waiting Work
	// done is the time on the lines' clock up to which the bucket has been served.
	done  float64
	born  uint64 // breaks ties
	index int    // in the heap
}

func (l *line) first() *Turn { return l.turns.Front().Value.(*Turn) }

func (l *line) last() *Turn { return l.turns.Back().Value.(*Turn) }

// start is when its next turn is due.
func (l *line) start() float64 {
	if l.turns.Len() == 0 {
		return l.done
	}
	return max(l.done, l.first().arrived)
}

// lines is start-time fair queueing. The line that has had the least done goes next, and a new one starts at the clock, which is
// what each line would have had if all were served at once. So buckets that keep waiting get the same work done, and those that
// ask for less go in order of arrival, whatever the size of their requests.
// An empty line is kept until its turn comes round, so that its last work counts, and any that is charged afterwards.
type lines struct {
	urgent  line
	of      map[uint64]*line
	byStart byStart
	clock   float64
	born    uint64
	longest *line // of those that have had an arrival lately

	waiters int
	waiting Work
}

func (s *lines) lineOf(bucket uint64) *line {
	l := s.of[bucket]
	if l == nil {
		s.born++
		l = &line{bucket: bucket, done: math.Inf(-1), born: s.born}
		s.of[bucket] = l
		heap.Push(&s.byStart, l)
	}
	if l.turns.Len() == 0 { // the caller fixes the heap
		l.done = max(l.done, s.earliest())
	}
	return l
}

func (s *lines) earliest() float64 { return s.clock - float64(s.waiting/lead) }

func (s *lines) add(t *Turn) {
	l := &s.urgent
	if !t.Urgent {
		l = s.lineOf(t.Bucket)
	}
	t.line, t.place, t.arrived = l, l.turns.PushBack(t), s.clock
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
		for len(s.byStart) > 0 {
			s.forget(s.byStart[len(s.byStart)-1])
		}
		s.clock = 0
	case l != &s.urgent:
		heap.Fix(&s.byStart, l.index)
	}
}

func (s *lines) forget(l *line) {
	heap.Remove(&s.byStart, l.index)
	delete(s.of, l.bucket)
}

// next returns whose turn it is. Somebody must be waiting.
func (s *lines) next() *Turn {
	if s.urgent.turns.Len() > 0 {
		return s.urgent.first()
	}
	for s.byStart[0].turns.Len() == 0 {
		s.forget(s.byStart[0])
	}
	return s.byStart[0].first()
}

func (s *lines) serve(t *Turn) {
	if !t.Urgent {
		s.clock = max(s.clock, t.line.start()) + float64(t.Work)/float64(len(s.of))
		t.line.done = max(t.line.done, s.earliest()) + float64(t.Work)
	}
	s.remove(t)
}

func (s *lines) charge(bucket uint64, more Work, mostLines int) {
	if s.of[bucket] == nil && len(s.of) >= mostLines {
		return
	}
	l := s.lineOf(bucket)
	l.done += float64(more)
	s.clock += float64(more) / float64(len(s.of))
	heap.Fix(&s.byStart, l.index)
}

func (s *lines) compare(l *line) {
	if s.longest == nil || l.waiting > s.longest.waiting {
		s.longest = l
	}
}

// hasLongerThan reports whether the longest line is clearly longer than a bucket's.
func (s *lines) hasLongerThan(bucket uint64) bool {
	var own Work
	if l := s.of[bucket]; l != nil {
		own = l.waiting
		s.compare(l)
	}
	return s.longest != nil && s.longest.turns.Len() > fewTurns && s.longest.waiting > own+s.waiting/clearlyLonger
}

// byStart is a heap.
type byStart []*line

func (h byStart) Len() int { return len(h) }

func (h byStart) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].start(), h[j].start()), cmp.Compare(h[i].born, h[j].born)) < 0
}

func (h byStart) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byStart) Push(x any) {
	l := x.(*line)
	l.index = len(*h)
	*h = append(*h, l)
}

func (h *byStart) Pop() any {
	last := len(*h) - 1
	(*h)[last] = nil
	*h = (*h)[:last]
	return nil
}
