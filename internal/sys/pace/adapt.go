package pace

import (
	"time"

	"baton.example/baton/internal/sys/env"
)

const (
	adaptEvery = 100 * time.Millisecond
	// lookAgain spaces out the measurements on a server with nothing to spare. Each takes about 0.4 ms of CPU.
	lookAgain = time.Second
	// mostBoost takes the bytes under way to those of a quiet server.
	mostBoost = 32
	shrink    = 0.7
	// slowTurn is how long turns may take on average while more are let in. A request that shares a disk or a link
	// with them waits about as long.
	slowTurn = 25 * time.Millisecond
	// oversleep is how much longer than it asked for a short sleep may take. A boosted allowance makes up for that.
	oversleep = time.Millisecond
)

// boost is how many times its floor an allowance is.
type boost float64

// next returns the boost after one period. wanted says that work has used the allowance, and spare is as in Adapt.
// An allowance that is not used shrinks, so a sudden burst, such as the pulls of a storm, begins at the floor.
func (b boost) next(wanted bool, spare float64) boost {
	if wanted && spare > 0 {
		return min(b*boost(1+spare), mostBoost)
	}
	return max(b*shrink, 1)
}

// allowance is a share of the time, on which several tasks draw.
type allowance struct {
	boost boost
	until time.Duration // it is spent until then
	spent time.Duration // in this period
}

// spend returns how long to rest after working, if the floor is one part in share.
func (a *allowance) spend(now, worked time.Duration, share boost, longest time.Duration) time.Duration {
	cost, began := time.Duration(boost(worked)*share/a.boost), now-worked
	if a.boost > 1 {
		began -= oversleep
	}
	a.until, a.spent = min(max(a.until, began)+cost, now+longest), a.spent+cost
	return max(a.until-now, 0)
}

// Adapt lets the allowances rise above their floors, until tasks stop. spare returns the share of the server's cores
// that was idle since the last call, less the share that requests need idle. The simulator has no cores, and no Adapt.
func (p *Pacer) Adapt(tasks *env.Group, spare func() float64) {
	paced := tasks.NewSignal()
	p.mu.Lock()
	p.notePaced = paced.Notify
	p.mu.Unlock()
	for paced.Wait(env.Forever) && !tasks.Stopped() {
		// Most work is brief, and not worth a measurement.
		if !tasks.Sleep(adaptEvery) || !p.adapt(0).wanted {
			continue
		}
		spare()
		for boosted := true; boosted && tasks.Sleep(adaptEvery); {
			boosted = p.adapt(spare()).boosted
		}
		tasks.Sleep(lookAgain)
	}
}

// period says whether work has used any allowance, and whether any is now above its floor.
type period struct{ wanted, boosted bool }

// adapt ends a period.
func (p *Pacer) adapt(spare float64) (ended period) {
	note := func(wanted bool, b boost) { ended = period{ended.wanted || wanted, ended.boosted || b > 1} }
	now := p.rt.Elapsed()
	p.changeTurns(func(t *turns) {
		for _, a := range []*allowance{&p.rests, &p.chores, &p.pulls} {
			wanted := a.spent >= min(now-p.adapted, lookAgain)/2
			a.boost, a.spent = a.boost.next(wanted, spare), 0
			note(wanted, a.boost)
		}
		prompt := t.took < time.Duration(t.ended)*slowTurn
		t.boost = t.boost.next(t.crowded && prompt, spare)
		note(t.crowded && prompt, t.boost)
		t.crowded, t.took, t.ended, p.adapted = false, 0, 0, now
	})
	return ended
}
