package pace

import (
	"cmp"
	"slices"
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
	// More bytes go under way, by turnsGrowth in each period, while turns take under quickTurn, or slowerBy times as long as usual.
	turnsGrowth, quickTurn, slowerBy = 0.25, 10 * time.Millisecond, 1.3
	// fewTurns must have ended before they are judged, which can take several periods.
	fewTurns = 4
	// usualPeriods is about how many periods the usual time is the mean of.
	usualPeriods = 4
	// The cores are full once less than noneIdle of them has been idle for fullAfter. At 70% of its capacity, a small server
	// often has a single such period, and holding back after each halved its repair for no gain.
	noneIdle, fullAfter = 0.02, 3 * adaptEvery
	// oversleep is how much longer than it asked for a short sleep may take. A boosted allowance makes up for that.
	oversleep = time.Millisecond
)

// boost is how many times its floor an allowance is.
type boost float64

// next returns the boost after one period. wanted says that work has used the allowance, and spare is as in Room.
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

// Adapt fits the allowances to the room that requests leave, until tasks stop. measure covers the time since its last call.
// The simulator has no cores, and no Adapt.
func (p *Pacer) Adapt(tasks *env.Group, measure func() Room) {
	paced := tasks.NewSignal()
	p.mu.Lock()
	p.notePaced = paced.Notify
	p.mu.Unlock()
	defer p.adapt(Room{Idle: 1}) // so that tasks which wait for a turn can stop at once
	for paced.Wait(env.Forever) && !tasks.Stopped() {
		// Most work is brief, and not worth a measurement.
		if !tasks.Sleep(adaptEvery) || !p.adapt(Room{Idle: 1}).wanted {
			continue
		}
		measure()
		for goesOn := true; goesOn && tasks.Sleep(adaptEvery); {
			goesOn = p.adapt(measure()).goesOn
		}
		tasks.Sleep(lookAgain)
	}
}

// period says whether work has used any allowance, and whether the next period must be measured too.
type period struct{ wanted, goesOn bool }

// adapt ends a period.
func (p *Pacer) adapt(room Room) (ended period) {
	now := p.rt.Elapsed()
	p.changeTurns(func(t *turns) {
		wanted := func(a *allowance) bool { return a.spent >= min(now-p.adapted, lookAgain)/2 }
		copying := t.crowded || wanted(&p.rests) || p.rests.until > now
		ended, p.fullCores = period{copying, copying}, 0
		if !copying || room.Idle >= noneIdle {
			p.hadRoom = now
		} else if now-p.hadRoom >= fullAfter {
			p.fullCores = room.Cores
		}
		for _, a := range []*allowance{&p.rests, &p.chores, &p.pulls} {
			a.boost = a.boost.next(wanted(a), room.Spare)
			ended, a.spent = period{ended.wanted || wanted(a), ended.goesOn || a.boost > 1}, 0
		}
		if mayGrow := t.crowded && p.fullCores == 0; !mayGrow || t.ended >= fewTurns {
			t.boost = t.boost.next(t.isPrompt() && mayGrow, turnsGrowth)
			t.took, t.ended = 0, 0
		}
		ended.goesOn = ended.goesOn || t.boost > 1
		t.crowded, p.adapted = t.crowded && t.hasWaiters(), now
	})
	return ended
}

func (t *turns) hasWaiters() bool {
	return slices.ContainsFunc(t.waiting[:], func(queue []waiter) bool { return len(queue) > 0 })
}

// isPrompt reports whether this period's turns took about as long as they do at the floor. They wait for the same links, disks
// and cores as requests do, so more of them are then in nobody's way, however long the round trips and syncs are.
func (t *turns) isPrompt() bool {
	if t.ended == 0 {
		return false
	}
	mean := t.took / time.Duration(t.ended)
	t.usual = cmp.Or(t.usual, mean)
	if t.boost == 1 || mean < t.usual {
		t.usual += (mean - t.usual) / usualPeriods
	}
	return mean < max(quickTurn, time.Duration(float64(t.usual)*slowerBy))
}
