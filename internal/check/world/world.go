// Package world runs protocol code on one thread, in fake time, in an order that a seed decides.
//
// A World is an event queue. A Process is an env.Runtime whose tasks are coroutines, so exactly one of them runs at
// a time and only Signal.Wait gives way. A Network carries messages between processes.
package world

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// spinLimit is how many events may run at one instant. Code that needs more is looping without waiting.
const spinLimit = 200_000

// World is not safe for concurrent use. Separate worlds share nothing.
type World struct {
	Seed uint64
	// Rand is the only source of chance. Whatever draws from it is replayed by the seed.
	*rand.Rand
	// Trace, if set, receives what Logf is given. It has no effect on the run.
	Trace io.Writer
	// Stall, if set, says how long a task of p that could run now waits for a processor.
	Stall func(p *Process) time.Duration

	now     time.Duration
	queue   queue
	steps   int
	instant int // steps when the time last moved
	err     error

	tasks   []*task // all that were ever made, for Close
	idle    []*task
	running *task
}

// New returns an empty world at time 0. The caller must Close it.
func New(seed uint64) *World {
	return &World{Seed: seed, Rand: rand.New(rand.NewPCG(seed, 0x6261746f6e))}
}

// Elapsed is the true time since the world began.
func (w *World) Elapsed() time.Duration { return w.now }

// Now is what a perfect wall clock reads.
func (w *World) Now() time.Time { return time.Unix(1_000_000_000, 0).Add(w.now) }

// Steps counts the events that have run. It orders things that happen at the same instant.
func (w *World) Steps() int { return w.steps }

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Float64() < p }

// Between returns a uniform duration in [lo, hi].
func (w *World) Between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Int64N(int64(hi-lo)+1))
}

// UpTo returns a roughly log-uniform duration: as likely to be near limit/64 as near limit.
func (w *World) UpTo(limit time.Duration) time.Duration { return w.Between(0, limit>>w.IntN(7)) }

// Pick returns one of the choices.
func Pick[T any](w *World, choices ...T) T { return choices[w.IntN(len(choices))] }

// Logf adds a line to the trace.
func (w *World) Logf(format string, args ...any) {
	if w.Trace != nil {
		_, _ = fmt.Fprintf(w.Trace, "%10.6f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// Fail stops the world after the present event. The first error is kept.
func (w *World) Fail(err error) {
	if w.err == nil {
		w.err = err
		w.Logf("FAILED: %v", err)
	}
}

// Err returns what stopped the world: an error given to Fail, a task's panic, or a loop that never waits.
func (w *World) Err() error { return w.err }

// After runs f outside any process, d from now. f must not block.
func (w *World) After(d time.Duration, f func()) { w.schedule(&event{run: f}, d) }

// Run runs the world for d.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil runs the world until done holds, and reports whether it did within limit and without a failure.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.err == nil; {
		if done() {
			return true
		}
		if len(w.queue) == 0 || w.queue[0].at > end {
			w.now = end
			return false
		}
		w.step()
	}
	return false
}

func (w *World) step() {
	e := heap.Pop(&w.queue).(*event)
	if e.at > w.now {
		w.now, w.instant = e.at, w.steps
	}
	switch p := e.process; {
	case p != nil && p.dead:
	case p != nil && p.paused:
		p.held = append(p.held, e)
		e.held = true
	case w.steps-w.instant > spinLimit:
		w.Fail(fmt.Errorf("%d events ran without time passing", spinLimit))
	default:
		w.steps++
		e.run()
	}
}

// event is something due at a time. Events due at the same instant run in random order.
type event struct {
	at      time.Duration
	order   uint64
	process *Process // if set, the event waits out its pauses and dies with it
	run     func()
	slot    int  // its index in the queue plus one, or 0
	held    bool // it fell due during a pause, and has not been cancelled or moved since
}

// schedule makes e due in d, in place of any time at which it was due before.
func (w *World) schedule(e *event, d time.Duration) {
	e.at, e.order, e.held = w.now+max(d, 0), w.Uint64(), false
	if e.slot == 0 {
		heap.Push(&w.queue, e)
	} else {
		heap.Fix(&w.queue, e.slot-1)
	}
}

func (w *World) cancel(e *event) {
	e.held = false
	if e.slot != 0 {
		heap.Remove(&w.queue, e.slot-1)
	}
}

type queue []*event

func (q *queue) Len() int { return len(*q) }

func (q *queue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (q *queue) Swap(i, j int) {
	s := *q
	s[i], s[j] = s[j], s[i]
	s[i].slot, s[j].slot = i+1, j+1
}

func (q *queue) Push(x any) {
	e := x.(*event)
	*q = append(*q, e)
	e.slot = len(*q)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	*q, e.slot = (*q)[:last], 0
	return e
}
