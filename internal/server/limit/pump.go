package limit

import (
	"sync"
	"time"

	"baton.example/baton/internal/sys/env"
)

// How long after one round of sending the next may begin, by the news that waits for it.
const (
	tick   = 100 * time.Millisecond
	soon   = 25 * time.Millisecond
	atOnce = 2 * time.Millisecond
)

// pump runs rounds of sending in a task that exists only while there is something to do.
type pump struct {
	*Options
	// round sends all news, or only what is urgent. It returns the time until it wants to send all again, or zero.
	round func(all bool) (rest time.Duration)

	mu    sync.Mutex
	hurry env.Signal // nil while there is no task
	// gap is the shortest that has been asked for since the last round began, or zero.
	gap time.Duration
}

func (p *pump) wake(gap time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hurry == nil {
		p.hurry = p.Runtime.NewSignal()
		p.Tasks.Go(p.run)
	}
	if p.gap == 0 || gap < p.gap {
		p.gap = gap
		p.hurry.Notify()
	}
}

func (p *pump) run() {
	last, due := p.Runtime.Elapsed()-tick, p.Runtime.Elapsed()+tick
	for more := true; more && !p.Tasks.Stopped(); {
		last = p.await(last, due)
		rest := p.round(last >= due)
		if last >= due {
			due = last + max(rest, tick)
		}
		p.mu.Lock()
		if more = rest > 0 || p.gap > 0; !more {
			p.hurry = nil
		}
		p.mu.Unlock()
	}
}

// await returns the time at which the next round begins.
func (p *pump) await(last, due time.Duration) time.Duration {
	for {
		p.mu.Lock()
		now, hurry := p.Runtime.Elapsed(), p.hurry
		if p.gap > 0 && p.gap < tick {
			due = min(due, last+p.gap)
		}
		if now >= due {
			p.gap = 0
		}
		p.mu.Unlock()
		if now >= due {
			return now
		}
		hurry.Wait(due - now)
	}
}
