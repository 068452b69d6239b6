// Package turns is the fair queue in front of a resource, such as the cores or a disk.
//
// Without one, a bucket that sends much work delays everybody, and an overload builds a queue that outlasts its clients.
// So buckets are served in turn by the work done (lines.go), and a long queue that keeps growing refuses its excess (overload.go).
// While nobody waits, a turn costs two uncontended locks and a look at the clock, and allocates nothing.
package turns

import (
	"cmp"
	"container/list"
	"errors"
	"sync"
	"time"

	"baton.example/baton/internal/sys/env"
)

// The reasons why a turn does not start.
var (
	ErrRefused   = errors.New("the queue is overloaded")
	ErrExpired   = errors.New("the request's time ran out in the queue")
	ErrCancelled = errors.New("the request was cancelled in the queue")
)

// Work is an amount of the resource. Each queue has its own unit.
type Work int64

// Options describe a resource.
type Options struct {
	// Fits reports whether the next turn may start beside the work that is under way, which it then does.
	// It is called under the queue's lock. If its answer changes other than by Leave, call Recheck.
	Fits func(underWay, next Work) bool
	// FewWaiters may always wait, however slow the resource is. MostWaiters bounds all but the urgent ones.
	FewWaiters, MostWaiters int
	// MostWaiting, unless it is zero, bounds their work too.
	MostWaiting Work
}

// Width returns a Fits that starts turns while less than so much work is under way.
func Width(most Work) func(underWay, next Work) bool {
	return func(underWay, _ Work) bool { return underWay < most }
}

// Turn is one request's place. The caller provides it, sets its exported fields, and uses it once.
type Turn struct {
	// Bucket is any number that stands for the bucket, such as a hash of its name.
	Bucket uint64
	// Work is an estimate above zero. Charge adds what is learnt later.
	Work Work
	// Urgent work goes before all other, in order of arrival, and is never refused.
	Urgent bool
	// Begun work belongs to a call that has had a turn already. It waits like any other, but only a full queue refuses it.
	Begun bool
	// Expected work is known to come suddenly and to pass, so a queue that it causes is borne like that of a stall.
	Expected bool
	// Waited is how long it has queued before it came here.
	Waited time.Duration
	// Patience is how long it may wait. Zero is for ever.
	Patience time.Duration

	started bool
	err     error
	line    *line // nil unless it waits
	place   *list.Element
	arrived float64 // on the lines' clock
	joined  time.Duration
	decided env.Signal
}

// Queue is safe for concurrent use.
type Queue struct {
	rt env.Runtime
	o  Options

	mu       sync.Mutex
	underWay Work
	lines    lines
	overload overload
}

// New returns an empty queue.
func New(rt env.Runtime, o Options) *Queue {
	return &Queue{rt: rt, o: o, lines: lines{of: map[uint64]*line{}}}
}

// TryEnter starts a turn if it need not wait. If it reports false, the turn may still Enter.
func (q *Queue) TryEnter(t *Turn) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.startAtOnce(t)
}

// Enter waits until a turn starts. If it returns nil, Leave must follow.
func (q *Queue) Enter(t *Turn) error {
	q.mu.Lock()
	waits := !q.startAtOnce(t) && q.join(t)
	q.mu.Unlock()
	if waits && !t.decided.Wait(cmp.Or(t.Patience, env.Forever)) {
		q.giveUp(t, ErrExpired)
	}
	return t.err // it has started or failed, so nothing changes this any more
}

// Await is Enter for a turn that nobody cancels. It allocates only if it has to wait.
func (q *Queue) Await(t Turn) error {
	if q.TryEnter(&t) {
		return nil
	}
	return q.Enter(new(t))
}

// Begin starts a turn at once, whether or not it fits. Leave must follow.
func (q *Queue) Begin(t *Turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.start(t)
}

// Cancel makes a turn's Enter fail, now or when it is called. It does nothing to a turn that has started.
func (q *Queue) Cancel(t *Turn) { q.giveUp(t, ErrCancelled) }

// Leave ends a turn that has started.
func (q *Queue) Leave(t *Turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.underWay -= t.Work
	q.startWaiters()
}

// Charge counts work that a bucket's turn took beyond its estimate, so that the bucket's next turns come later.
// Work that is done while nobody waits delays nobody, and is not counted.
func (q *Queue) Charge(bucket uint64, more Work) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lines.waiters > 0 && more > 0 {
		q.lines.charge(bucket, more, q.o.MostWaiters)
	}
}

// Recheck starts the turns that fit by now.
func (q *Queue) Recheck() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.startWaiters()
}

// Load is a queue's state at one moment.
type Load struct {
	UnderWay, Waiting Work
	Waiters           int
}

// Load returns the present state.
func (q *Queue) Load() Load {
	q.mu.Lock()
	defer q.mu.Unlock()
	return Load{UnderWay: q.underWay, Waiting: q.lines.waiting, Waiters: q.lines.waiters}
}

func (q *Queue) startAtOnce(t *Turn) bool {
	if t.err != nil || q.lines.waiters > 0 || !q.o.Fits(q.underWay, t.Work) {
		return false
	}
	q.overload.see(q.rt.Elapsed(), 0)
	q.start(t)
	return true
}

func (q *Queue) start(t *Turn) {
	t.started = true
	q.underWay += t.Work
	q.overload.served += t.Work
}

// Refuses reports whether an overload would refuse a new turn of a bucket.
func (q *Queue) Refuses(bucket uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.refuses(bucket)
}

// refuses spares a bucket if another clearly has more waiting.
func (q *Queue) refuses(bucket uint64) bool {
	if q.lines.waiters < q.o.FewWaiters || !q.overload.hasExcess(q.lines.waiting) || q.lines.hasLongerThan(bucket) {
		return false
	}
	q.overload.strainedAt = q.rt.Elapsed()
	return true
}

// join reports whether the turn has to wait. If the queue is full, the bucket with the most waiting loses its last turn.
func (q *Queue) join(t *Turn) bool {
	now := q.rt.Elapsed()
	q.overload.see(now, q.lines.waiting)
	isFull := q.lines.waiters >= q.o.MostWaiters || q.o.MostWaiting > 0 && q.lines.waiting >= q.o.MostWaiting
	q.overload.count(t, isFull)
	switch {
	case t.err != nil, t.Urgent:
	case !t.Begun && q.refuses(t.Bucket):
		t.err = ErrRefused
	case !isFull:
	case q.lines.hasLongerThan(t.Bucket):
		q.drop(q.lines.longest.last(), ErrRefused)
	default:
		t.err = ErrRefused
	}
	if t.err != nil {
		return false
	}
	t.joined, t.decided = now, q.rt.NewSignal()
	q.lines.add(t)
	return true
}

func (q *Queue) startWaiters() {
	if q.lines.waiters == 0 {
		return
	}
	now := q.rt.Elapsed()
	for q.lines.waiters > 0 {
		t := q.lines.next()
		if t.Patience != 0 && now-t.joined >= t.Patience {
			q.drop(t, ErrExpired)
			continue
		}
		// An overload has queued far more than is kept by the time that it shows.
		if !t.Begun && !t.Urgent && now-t.joined > LongWait && q.refuses(t.Bucket) {
			q.drop(t, ErrRefused)
			continue
		}
		if !q.o.Fits(q.underWay, t.Work) {
			break
		}
		q.lines.serve(t)
		q.start(t)
		t.decided.Notify()
	}
	q.overload.see(now, q.lines.waiting)
}

func (q *Queue) giveUp(t *Turn, why error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case t.line != nil:
		q.drop(t, why)
	case !t.started && t.err == nil:
		t.err = why
	}
}

func (q *Queue) drop(t *Turn, why error) {
	q.lines.remove(t)
	t.err = why
	t.decided.Notify()
}
