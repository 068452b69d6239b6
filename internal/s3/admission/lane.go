package admission

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

const (
	// A lane runs a weight of limitPerCore for each core, and at most limit: 384 small requests, or 38 of 300 KB.
	// That fills the batches of disks and networks.
	limitPerCore = 96
	limit        = 384
	// A request loses its place once a like one has ended that began hungAfter mean requests later, or leastPatience later.
	// So routes whose owners are down cannot shut out the rest. When every request is slow, as behind a full queue at the disks,
	// none is overtaken, and the limit holds.
	hungAfter     = 8
	leastPatience = 20 * time.Millisecond
	// A full lane starts a request at least this often.
	mostPatience = 250 * time.Millisecond
)

// The lanes. Reads do not wait behind writes, so they are served while the disks are overloaded.
// Nor do reservations. A write that has one may wait for any time, but one that gets it late may have to be refused.
const (
	reads = iota
	writes
	reservations
	floods
	lanes
)

// line is the requests that wait in one lane, as a heap. A request's turn is its weight after that of its bucket's last request,
// or after that of the last to start. So the buckets get equal weights served, and one that asks for little does not wait long.
type line []*Seat

func (q line) Len() int { return len(q) }

func (q line) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].turn, q[j].turn), cmp.Compare(q[i].arrived, q[j].arrived)) < 0
}

func (q line) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *line) Push(x any) {
	t := x.(*Seat)
	t.index, *q = len(*q), append(*q, t)
}

func (q *line) Pop() any {
	*q = slices.Delete(*q, len(*q)-1, len(*q))
	return nil
}

// lane runs requests up to the limit, and takes the others from their buckets in turn.
type lane struct {
	id, limit int
	running   queue
	waiting   line
	turn      int64 // of the last request that had to wait
	// waitingWeight and waitingBuckets describe waiting.
	waitingWeight, waitingBuckets int
	lastStart, meanRun            time.Duration
	overload
}

// hasRoom also lets one more in now and then, to find out whether those that run have hung. That must be rarer than they end.
func (l *lane) hasRoom(now time.Duration) bool {
	return l.running.weight < l.limit || now-l.lastStart >= min(max(l.meanRun/4, leastPatience), mostPatience)
}

func (l *lane) start(t *Seat, now time.Duration) {
	t.state, t.started, l.lastStart = running, now, now
	l.running.push(t)
}

func (l *lane) enqueue(t *Seat) {
	own := &t.bucket.lanes[l.id]
	if own.waiting == 0 {
		own.turn = 0
		l.waitingBuckets++
	}
	own.waiting++
	own.turn = max(own.turn, l.turn) + int64(t.weight)
	t.state, t.turn = waiting, own.turn
	heap.Push(&l.waiting, t)
	l.waitingWeight += t.weight
}

// unlist takes a seat out of whichever queue it is in.
func (l *lane) unlist(t *Seat) {
	switch t.state {
	case running:
		l.running.remove(t)
	case waiting:
		heap.Remove(&l.waiting, t.index)
		own := &t.bucket.lanes[l.id]
		own.waiting--
		if own.waiting == 0 {
			l.waitingBuckets--
		}
		l.waitingWeight -= t.weight
	}
	t.state = outside
}

// passHung takes their places from the requests that t, which has just ended, has left far behind.
func (l *lane) passHung(t *Seat, now time.Duration) {
	l.meanRun += (now - t.started - l.meanRun) / 16
	before := t.started - max(hungAfter*l.meanRun, leastPatience)
	for old := l.running.first; old != nil && old.started < before; {
		next := old.next
		if old.Write == t.Write {
			l.unlist(old)
		}
		old = next
	}
}

// ahead estimates the weight that would start before a request, if it joined the line.
func (l *lane) ahead(t *Seat) int {
	return (t.bucket.lanes[l.id].waiting + 1) * t.weight * l.waitingBuckets
}
