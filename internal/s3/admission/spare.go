package admission

import (
	"context"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

const (
	// leastRate is the work that surges get for each core and second, however busy the cores are.
	leastRate = 500
	// mostHold bounds the wait for spare cores. A surge that needs more goes on to take its turns, so none is refused beside idle cores.
	mostHold = time.Second
	// beyondUpkeep is how much of a core surges may take beyond what is spare for background work.
	beyondUpkeep = 0.25
	// grain is the shortest sleep that is worth asking for.
	grain = time.Millisecond
)

// spare paces the work of surges, at the rate that leaves enough cores idle for other calls to find one at once.
type spare struct {
	*turns.Queue
	rt      env.Runtime
	measure func() float64
	least   float64
	yielded *atomic.Bool

	pacing  atomic.Bool  // pace is running
	gap     atomic.Int64 // the nanoseconds that a unit of work takes
	next    atomic.Int64 // when the next work may start
	overrun atomic.Int64 // until then, the surges count as needing more than is spare
}

func (s *spare) init(rt env.Runtime, m Machine, yielded *atomic.Bool) {
	s.measure = func() float64 { return m.Spare() + beyondUpkeep/float64(m.Cores) }
	s.rt, s.least, s.yielded = rt, float64(leastRate*m.Cores), yielded
	s.setRate(s.least)
	s.Queue = turns.New(rt, turns.Options{Fits: s.fits, FewWaiters: fewWaiters * m.Cores, MostWaiters: mostWaiters})
}

func (s *spare) setRate(perSecond float64) { s.gap.Store(int64(float64(time.Second) / perSecond)) }

func (s *spare) fits(_, work turns.Work) bool {
	now := s.rt.Elapsed()
	if s.next.Load() > int64(now) {
		return false
	}
	s.next.Store(max(s.next.Load(), int64(now-2*grain)))
	s.charge(work)
	return true
}

func (s *spare) charge(work turns.Work) { s.next.Add(int64(work) * s.gap.Load()) }

func (s *spare) await(ctx context.Context, c Call) {
	if s.pacing.CompareAndSwap(false, true) {
		s.rt.Go(s.pace)
	}
	c.Begun = true
	if !await(ctx, s.Queue, c, mostHold) && ctx.Err() == nil {
		s.overrun.Store(int64(s.rt.Elapsed() + mostHold))
	}
}

// pace runs until nothing has had to wait for a second.
func (s *spare) pace() {
	s.measure()
	rate := s.least
	for calm := time.Duration(0); calm < time.Second; calm += tick {
		waited := s.startFor(tick)
		if change := 1 + min(max(2*s.measure(), -0.5), 1); waited || change < 1 {
			rate = max(rate*change, s.least)
		}
		s.setRate(rate)
		s.yielded.Store(waited && int64(s.rt.Elapsed()) > s.overrun.Load())
		if waited {
			calm = 0
		}
	}
	s.yielded.Store(false)
	s.setRate(s.least)
	s.pacing.Store(false)
	if s.Load().Waiters > 0 && s.pacing.CompareAndSwap(false, true) {
		s.rt.Go(s.pace)
	}
}

// startFor starts work as it comes due, and reports whether any has waited.
func (s *spare) startFor(span time.Duration) (waited bool) {
	for end := s.rt.Elapsed() + span; s.rt.Elapsed() < end; {
		env.Sleep(s.rt, min(max(time.Duration(s.next.Load())-s.rt.Elapsed(), grain), span))
		waited = waited || s.Load().Waiters > 0
		s.Recheck()
	}
	return waited
}
