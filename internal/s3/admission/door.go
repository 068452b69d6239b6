package admission

import (
	"slices"
	"time"
)

const (
	// maxWaiting and maxWait bound each lane's queue even when the server is stalled rather than overloaded.
	maxWaiting = 8192
	maxWait    = 20 * time.Second

	// While reads are overloaded, writes get this part of their limit. A write costs several reads, so with equal limits
	// writes would take most of the cores.
	writesYield = 3
)

// bucket exists while it has requests here, or floods.
type bucket struct {
	id      uint64 // the hash of its name
	present int
	lanes   [lanes]struct {
		waiting int
		turn    int64 // of the last
	}
	steady bool // at its last arrival, it neither surged nor flooded
	floods bool
	// heldBack is when a request of its flood last had to wait.
	heldBack time.Duration
}

// door is the logic of a Gate. It is told the time, and never blocks.
type door struct {
	admitted    func(*Seat) // is told when a seat that had to wait starts
	now, ticked time.Duration
	lanes       [lanes]lane
	buckets     map[uint64]*bucket
	restraint   restraint
	readWeight  float64 // of the last reads
	budget      budget
}

func (d *door) init(cores int, admitted func(*Seat)) {
	d.admitted, d.buckets, d.readWeight = admitted, map[uint64]*bucket{}, 1
	d.budget.gap = time.Second / time.Duration(refusalsPerCore*cores)
	for id := range d.lanes {
		d.lanes[id].id, d.lanes[id].limit = id, min(limitPerCore*cores, limit)
	}
}

func (d *door) waiting() (n int) {
	for id := range d.lanes {
		n += len(d.lanes[id].waiting)
	}
	return n
}

// arrive leaves the seat running, waiting, or outside if it is refused.
func (d *door) arrive(t *Seat, id uint64, now time.Duration) {
	d.advance(now)
	b := d.buckets[id]
	if b == nil {
		b = &bucket{id: id}
		d.buckets[id] = b
	}
	d.restraint.arrive(b, t.Rerouted, d.now)
	l, weight := &d.lanes[reads], int(d.readWeight+0.5)
	if t.Write {
		l, weight = &d.lanes[writes], weigh(t.Bytes)
	}
	if b.floods {
		l = &d.lanes[floods]
	}
	t.bucket, t.lane, t.weight, t.arrived = b, l, weight, d.now
	if t.Reserves && l.id == writes && !d.sheds(t) { // a write that is shed by its reservation sends no body
		l = &d.lanes[reservations]
		t.lane, t.weight = l, 1
	}
	l.arrivals += t.weight
	if t.Rerouted {
		l.rerouted += t.weight
	}
	switch {
	case len(l.waiting) == 0 && d.mayStart(t):
		l.start(t, d.now)
		return
	case len(l.waiting) >= maxWaiting, d.sheds(t) && !d.budget.holdsBack(l, d.now):
		d.refuse(t)
	default:
		l.enqueue(t)
	}
	b.heldBack = d.now
}

// sheds reports whether a request is part of an overload's excess.
func (d *door) sheds(t *Seat) bool {
	l := t.lane
	return l.overloaded() && (l.crowded() || l.limit < d.lanes[reads].limit) && l.ahead(t) > mostAhead
}

func (d *door) refuse(t *Seat) {
	t.lane.lastRefusal = d.now
	t.delay = d.budget.spend(t.lane, d.now)
	d.forget(t)
}

func (d *door) forget(t *Seat) {
	b := t.bucket
	t.bucket = nil
	d.restraint.recount(b, b.present-1, b.steady)
	if b.present == 0 && !b.floods {
		delete(d.buckets, b.id)
	}
}

// mayStart holds back a flood, but not for so long that a closed loop would be refused for waiting.
func (d *door) mayStart(t *Seat) bool {
	l := t.lane
	return l.hasRoom(d.now) && (l.id != floods || d.restraint.allows(l.running.len, d.now) || d.now-t.arrived > maxWait/2 && !l.overloaded())
}

// leave is for a seat that was not refused on arrival, whether it has run or has given up waiting.
func (d *door) leave(t *Seat, now time.Duration) {
	d.advance(now)
	l := t.lane
	if t.state != waiting && !t.yielded {
		l.completions += t.weight
		if t.state == running {
			l.passHung(t, d.now)
		}
		if !t.Write {
			d.readWeight += (float64(weigh(t.Bytes)) - d.readWeight) / 64
		}
		if l.id == floods {
			d.restraint.rest(d.now, d.now-t.started)
		} else if !t.bucket.floods {
			d.restraint.judge(t.bucket, d.now, d.now-t.arrived)
		}
	}
	d.release(t)
}

// yield counts a running seat as served, but not its time, which its client set. One that is outside is left alone.
func (d *door) yield(t *Seat, now time.Duration) {
	d.advance(now)
	if t.state != running {
		return
	}
	t.yielded = true
	t.lane.completions += t.weight
	if t.lane.id == floods {
		d.restraint.ease(1) // holding slow clients back gains nothing
	}
	d.release(t)
}

func (d *door) release(t *Seat) {
	if t.bucket != nil {
		t.lane.unlist(t)
		d.forget(t)
	}
	d.wake(d.now)
}

// wake starts as many as may run.
func (d *door) wake(now time.Duration) {
	d.advance(now)
	for id := range d.lanes {
		for l := &d.lanes[id]; len(l.waiting) > 0 && d.mayStart(l.waiting[0]); {
			t := l.waiting[0]
			l.turn = t.turn
			l.unlist(t)
			l.start(t, d.now)
			d.admitted(t)
		}
	}
}

// advance sets the time, which callers read before they take the gate's lock.
func (d *door) advance(now time.Duration) {
	d.now = max(d.now, now)
	if d.now-d.ticked < tick {
		return
	}
	for id := range d.lanes {
		d.lanes[id].endTick(d.now, d.now-d.ticked)
	}
	d.ticked = d.now
	d.lanes[writes].limit = d.lanes[reads].limit
	if d.lanes[reads].overloaded() {
		d.lanes[writes].limit /= writesYield
	}
	r := &d.restraint
	unrestrained, watched := d.lanes[reads].running.len+d.lanes[writes].running.len, d.now-r.heard <= lonely
	if !watched {
		unrestrained += d.lanes[floods].running.len
	}
	r.learn(unrestrained)
	acquitted := r.trial && r.unwatched(d.now) >= limit // they did no harm, and nobody is left to harm
	r.floods = slices.DeleteFunc(r.floods, func(b *bucket) bool {
		b.floods = d.now-b.heldBack < calmFor && !acquitted || b.lanes[floods].waiting > 0
		if !b.floods && b.present == 0 {
			delete(d.buckets, b.id)
		}
		return !b.floods
	})
	if r.trial && watched {
		d.lanes[floods].strain = 0 // that queue is the gate's own doing
	}
}
