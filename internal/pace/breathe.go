package pace

import (
	"iter"
	"time"

	"baton.example/baton/internal/env"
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

// Breath returns how long a background task should pause after computing for a time. While the server has requests,
// all such tasks together get one part in cpuShare of a core.
func (p *Pacer) Breath(worked time.Duration) time.Duration {
	now := p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.busy(now) {
		return 0
	}
	p.breathUntil = min(max(p.breathUntil, now-worked)+cpuShare*worked, now+loopRest)
	return max(p.breathUntil-now, 0)
}

// Gently yields the items, with a Breath after each slice of work. The loop's body should compute rather than wait,
// and the caller must hold no lock.
func Gently[T any](p *Pacer, items []T) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		resumed, left := p.rt.Elapsed(), loopRest
		for i, item := range items {
			if !yield(i, item) {
				return
			}
			if left <= 0 || i%stepsPerLook != stepsPerLook-1 {
				continue
			}
			if worked := p.rt.Elapsed() - resumed; worked >= slice {
				// More than a slice or two means that the task was kept waiting, which cost nobody anything.
				if rest := min(p.Breath(min(worked, 2*slice)), left); rest > 0 {
					env.Sleep(p.rt, rest)
					left -= rest
				}
				resumed = p.rt.Elapsed()
			}
		}
	}
}
