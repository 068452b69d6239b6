package pace

import (
	"time"

	"baton.example/baton/internal/sys/env"
)

const (
	adaptEvery = 100 * time.Millisecond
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
		if !tasks.Sleep(adaptEvery) || !p.adapt(0) {
			continue
		}
		spare()
		for active := true; active && tasks.Sleep(adaptEvery); {
			active = p.adapt(spare())
		}
	}
}

// adapt ends a period, and reports whether any allowance was wanted, or is above its floor.
func (p *Pacer) adapt(spare float64) (active bool) {
	p.changeTurns(func(t *turns) {
		for _, a := range []*allowance{&p.rests, &p.chores, &p.pulls} {
			wanted := a.spent >= adaptEvery/2
			a.boost, a.spent = a.boost.next(wanted, spare), 0
			active = active || wanted || a.boost > 1
		}
		prompt := t.took < time.Duration(t.ended)*slowTurn
		t.boost = t.boost.next(t.crowded && prompt, spare)
		active = active || t.crowded || t.boost > 1
		t.crowded, t.took, t.ended = false, 0, 0
	})
	return active
}
