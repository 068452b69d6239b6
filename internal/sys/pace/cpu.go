package pace

import (
	"iter"
	"time"

	"baton.example/baton/internal/sys/env"
)

const (
	// slice is how long background work may compute before it lets requests run. Go has no priorities, and looks at
	// the network only when a thread has nothing else to do, so a task that merely yields still holds requests up.
	slice    = 250 * time.Microsecond
	cpuShare = 10
	// stepsPerLook spaces out the looks at the clock.
	stepsPerLook = 8
	// loopRest bounds the pauses of one loop, so that a crowded machine cannot stretch a scan past its timeout.
	loopRest = 200 * time.Millisecond
)

// Urgency says whether background work may go before other background work.
type Urgency bool

// Requests cost more until a pull has ended, so it does not wait for chores.
const (
	Chore Urgency = false
	Pull  Urgency = true
)

// Pause returns how long a background task should pause after computing for a time. While the server has requests,
// all such tasks together get one part in cpuShare of a core, or more if cores are idle.
func (p *Pacer) Pause(u Urgency, worked time.Duration) time.Duration {
	now := p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.busy(now) {
		return 0
	}
	p.notePaced()
	rest := p.chores.spend(now, worked, cpuShare, loopRest)
	if u == Pull {
		rest = p.pulls.spend(now, worked, cpuShare, loopRest)
	}
	return rest
}

// Loop is a run of background work that computes rather than waits.
type Loop struct {
	pacer         *Pacer
	urgency       Urgency
	resumed, left time.Duration
	steps         int
}

// Begin starts a loop.
func (p *Pacer) Begin(u Urgency) Loop {
	return Loop{pacer: p, urgency: u, resumed: p.rt.Elapsed(), left: loopRest}
}

// Step follows each small piece of work, and takes a Pause after each slice. The caller must hold no lock.
func (s *Loop) Step() {
	s.steps++
	if s.left <= 0 || s.steps%stepsPerLook != 0 {
		return
	}
	rt := s.pacer.rt
	if worked := rt.Elapsed() - s.resumed; worked >= slice {
		// More than a slice or two means that the task was kept waiting, which cost nobody anything.
		if rest := min(s.pacer.Pause(s.urgency, min(worked, 2*slice)), s.left); rest > 0 {
			env.Sleep(rt, rest)
			s.left -= rest
		}
		s.resumed = rt.Elapsed()
	}
}

// Paced yields the items, as the steps of one loop.
func Paced[T any](p *Pacer, u Urgency, items []T) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		loop := p.Begin(u)
		for i, item := range items {
			if !yield(i, item) {
				return
			}
			loop.Step()
		}
	}
}
