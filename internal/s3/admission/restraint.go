package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

const (
	// leastRate is the work that surges get for each core and second, whatever the others feel.
	leastRate = 500
	// Surges get as much as leaves all but one in harmOdds of the other calls within harm times their earlier 98th percentile.
	harm, harmOdds = 1.4, 75
	// Each of those calls moves the rate by the seconds since the last, within these bounds. So rare calls move it about as fast.
	leastStep, mostStep = 0.002, 0.03
	// Until the surges have done harm, their rate rises so many times as fast.
	trialSpeed = 4
	// Work that is learnt afterwards, like a download's size, is paid by about this many later calls. So those start at even gaps.
	instalments = 8
	// What surges have asked for and got is counted over fewSeconds. Full cores get through about batching times as much
	// work as their share at a light load suggests.
	fewSeconds, batching = 3, 1.75
	// grain is the shortest sleep that is worth asking for.
	grain = time.Millisecond
)

// stage is how far the restraint of the present surges has come.
type stage int

const (
	idle    stage = iota
	onTrial       // they have done no harm yet
	held
	shed    // their excess is refused
	excused // their queue is let through
)

// restraint paces the work of surges, at the rate that the other buckets do not feel.
//
// It goes by those buckets' waits and not by idle cores, so it also sees harm at peers, at disks and under a container's quota.
type restraint struct {
	queue  *turns.Queue
	rt     env.Runtime
	surges *surges
	least  float64
	used   func() time.Duration
	owed   atomic.Int64 // work that has been done and not paid for

	mu                       sync.Mutex
	calm                     calmWaits
	calmBusy                 float64 // the share of the cores that was in use beside no surge
	usedThen, looked, judged time.Duration
	stage                    stage
	asked, got               float64 // work, which fades
	bearable                 time.Duration
	rate                     float64       // of work, for each second
	next                     time.Duration // when the next work may start
}

func (r *restraint) init(rt env.Runtime, m Machine, s *surges) {
	r.rt, r.surges, r.least, r.used = rt, s, float64(leastRate*m.Cores), m.Used
	r.queue = turns.New(rt, turns.Options{Fits: r.fits, FewWaiters: fewWaiters * m.Cores, MostWaiters: mostWaiters})
}

func (r *restraint) floor() float64 { return max(r.least, float64(r.surges.usual.Load())) }

// busy returns the share of the cores that has been in use since the last call.
func (r *restraint) busy() float64 {
	before, then := r.usedThen, r.looked
	r.usedThen, r.looked = r.used(), r.rt.Elapsed()
	return float64(r.usedThen-before) / float64(r.looked-then+1)
}

func (r *restraint) fits(_, work turns.Work) bool {
	now := r.rt.Elapsed()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stage == idle {
		r.bearable, r.rate = time.Duration(harm*float64(r.calm.long())), r.floor()
		r.stage = onTrial
		r.busy()
		r.rt.Go(r.pace)
	}
	if r.next > now {
		return false
	}
	instalment := r.owed.Load() / instalments
	r.owed.Add(-instalment)
	seconds := float64(work+turns.Work(instalment)) / r.rate
	r.next = max(r.next, now-grain) + time.Duration(seconds*float64(time.Second))
	kept := math.Exp(-seconds / fewSeconds)
	r.asked, r.got = r.asked*kept, r.got*kept+float64(work)
	return true
}

// await bears a surge's queue like that of a stall, since it holds up nobody else and its rate may yet rise.
func (r *restraint) await(ctx context.Context, c Call) bool {
	r.mu.Lock()
	r.asked += float64(c.Work)
	r.mu.Unlock()
	return await(ctx, r.queue, turns.Turn{Bucket: c.Line, Work: c.Work, Begun: c.Begun, Expected: true}) || ctx.Err() == nil && r.relents()
}

func (r *restraint) refuses(line uint64) bool {
	return r.surges.has(line) && r.queue.Refuses(line) && !r.relents()
}

// relents is asked before a call is refused. Surges that the cores could serve in full become usual instead.
// It decides only once, since clients that have been refused ask for less.
func (r *restraint) relents() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stage < shed && (r.busy()-r.calmBusy)*r.asked < batching*(1-r.calmBusy)*r.got {
		r.stage = excused
		r.surges.adopt()
	}
	r.stage = max(r.stage, shed)
	return r.stage == excused
}

// judge takes the wait of a call that is part of no surge.
func (r *restraint) judge(wait time.Duration) {
	now := r.rt.Elapsed()
	r.mu.Lock()
	defer r.mu.Unlock()
	step := min(max((now-r.judged).Seconds(), leastStep), mostStep)
	r.judged = now
	switch {
	case r.stage == idle:
		r.calm.add(wait)
		if now-r.looked > fewSeconds*time.Second {
			r.calmBusy = r.busy()
		}
	case r.stage == excused:
	case wait > r.bearable:
		if r.rate >= 2*r.floor() { // any earlier, the harm is that of the onset
			r.stage = max(r.stage, held)
		}
		r.rate = max(r.rate/(1+step*harmOdds), r.floor())
	case r.next <= now: // the rate holds nothing back
	case r.stage == onTrial:
		r.rate *= 1 + step*trialSpeed
	default:
		r.rate *= 1 + step
	}
}

// calmWaits keeps the longest wait of each of the last batches of calls.
type calmWaits struct {
	longest [32]time.Duration
	seen    int
}

const batch = 50

func (w *calmWaits) add(wait time.Duration) {
	at := &w.longest[w.seen/batch%len(w.longest)]
	if w.seen%batch == 0 || wait > *at {
		*at = wait
	}
	w.seen++
}

// long returns about the 98th percentile. It takes a low batch, so that neither a busy spell nor the onset of a surge counts.
func (w *calmWaits) long() time.Duration {
	sorted := slices.Sorted(slices.Values(w.longest[:min(max(w.seen/batch, 1), len(w.longest))]))
	return sorted[len(sorted)/3]
}

// pace runs until nothing has had to wait for a second.
func (r *restraint) pace() {
	for lastHeld := r.rt.Elapsed(); ; {
		now, isHeld := r.rt.Elapsed(), r.queue.Load().Waiters > 0
		r.mu.Lock()
		if isHeld || r.next > now+grain {
			lastHeld = now
		}
		if isHeld && (r.stage == excused || now-r.judged > silence) { // nobody is left to harm
			r.rate *= 1 + mostStep
		}
		pacing, rest := now-lastHeld < time.Second, r.next-now
		if !pacing {
			r.stage = idle
			r.surges.adopt() // whatever is left of them does no harm
		}
		r.surges.held.Store(pacing)
		r.mu.Unlock()
		if pacing {
			env.Sleep(r.rt, min(max(rest, grain), tick))
		}
		r.queue.Recheck()
		if !pacing {
			return
		}
	}
}
