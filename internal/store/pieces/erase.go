package pieces

import (
	"errors"
	"time"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// punchPages is the most that one call punches, since writes to the file wait for it.
const punchPages = 16 << 10

// runEraser punches free pages: all of them before any is half as old as the deadline, and sooner if there are too many.
func (v *volume) runEraser() error {
	for !v.tasks.Stopped() {
		within := v.eraseWithin()
		if err := errors.Join(v.measure(), v.punchExcess()); err != nil {
			return err
		}
		if err := v.eraseDue(within / 2); err != nil {
			return err
		}
		if err := v.keepBallast(); err != nil {
			return err
		}
		if v.isVacant() {
			return v.leave()
		}
		v.wakeEraser.Wait(env.UntilTick(v.rt, min(max(within/8, 10*time.Millisecond), tick)))
	}
	return nil
}

// eraseDue erases any leftovers and strays, and the warm pages if some have been free for so long.
func (v *volume) eraseDue(age time.Duration) error {
	if err := v.pass(&v.space.leftover, 0, v.eraseLeftovers); err != nil {
		return err
	}
	v.locked(func() { v.space.left = nil })
	if err := v.pass(&v.space.strays, 0, v.eraseStrays); err != nil {
		return err
	}
	return v.pass(&v.space.unerased, age, v.eraseWarm)
}

// pass pays a debt that is old enough, and syncs. A page that it misses has been overwritten, or is in a newer debt.
// If it is cut short, the debt stands.
func (v *volume) pass(d *debt, age time.Duration, erase func(within extent) error) (err error) {
	v.mu.Lock()
	due := d.owed && v.rt.Elapsed()-d.since >= age
	if due {
		v.space.erasing, *d = *d, debt{}
	}
	v.mu.Unlock()
	if !due {
		return nil
	}
	defer v.locked(func() {
		if err != nil {
			d.add(v.space.erasing.since)
		}
		v.space.erasing = debt{}
	})
	for n := range v.data.files {
		var all extent
		err := v.watched(func() (err error) {
			all, err = v.data.written(n)
			return err
		})
		if err == nil {
			err = erase(all)
		}
		if err != nil {
			return err
		}
	}
	if !v.data.anyDirty() {
		return nil
	}
	return v.submit(&change{op: op{Kind: opSync}}).Wait()
}

func (v *volume) eraseWarm(within extent) (err error) {
	for from := within.Start; err == nil || errors.Is(err, disk.ErrNoSpace); {
		v.mu.Lock()
		e, found := v.space.warm.next(from)
		if !found || e.Start >= within.end() {
			v.mu.Unlock()
			return nil
		}
		e.Pages = min(e.Pages, within.end()-e.Start, punchPages)
		from, err = e.end(), v.punchWarmAndUnlock(e)
	}
	return err
}

// eraseStrays punches all the free pages that are neither warm nor busy. That can take minutes, so it rests for as long as it works.
func (v *volume) eraseStrays(within extent) error {
	for from := within.Start; from < within.end(); from += stridePages {
		began := v.rt.Elapsed()
		var held []extent
		err := v.watched(func() error {
			return v.withFree(extent{from, min(stridePages, within.end()-from)}, func(e extent) {
				v.space.cold.exclude(e)
				v.space.hold(e)
				held = append(held, e)
			})
		})
		if err != nil {
			return err
		}
		for _, e := range held {
			for at := e.Start; at < e.end(); at += punchPages {
				if err := v.punch(extent{at, min(punchPages, e.end()-at)}); err != nil && !errors.Is(err, disk.ErrNoSpace) {
					return err
				}
			}
		}
		if err := errors.Join(v.measure(), v.punchExcess()); err != nil {
			return err
		}
		if from+stridePages < within.end() {
			v.tasks.Sleep(v.rt.Elapsed() - began)
		}
	}
	return nil
}

func (v *volume) punchExcess() error {
	return v.punchWhile(func() bool { return v.space.hasExcess(v.state.Used) })
}

// punchWhile punches warm extents while wanted, which runs under mu, returns true.
// It takes the largest first, which gives the most back for each call. If there are too many it takes the smallest, which few pieces fit.
func (v *volume) punchWhile(wanted func() bool) error {
	for {
		if !v.lockIf(func() bool { return wanted() && v.space.warm.pages > 0 }) {
			return nil
		}
		e, _ := v.space.warm.bySize.Max()
		if v.space.warm.count() > v.space.limit {
			e, _ = v.space.warm.bySize.Min()
		}
		e.Pages = min(e.Pages, punchPages)
		if err := v.punchWarmAndUnlock(e); errors.Is(err, disk.ErrNoSpace) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// punchWarmAndUnlock is called under mu, under which the extent was chosen.
func (v *volume) punchWarmAndUnlock(e extent) error {
	v.space.warm.remove(e)
	v.space.hold(e)
	v.space.punching += e.Pages
	v.mu.Unlock()
	err := v.watched(func() error { return v.data.punch(e) })
	if err == nil {
		err = v.measure()
	}
	v.locked(func() {
		v.space.punching -= e.Pages
		v.notePunched(e, err)
	})
	return err
}

// punch erases an extent that its caller has made busy.
func (v *volume) punch(e extent) error {
	err := v.watched(func() error { return v.data.punch(e) })
	v.locked(func() { v.notePunched(e, err) })
	return err
}

// notePunched makes the extent cold. A hole can cost the file system a block of its own. If it had none, the extent is
// left warm, for the next pass. The caller holds mu.
func (v *volume) notePunched(e extent, err error) {
	if err == nil {
		v.space.letGo(e)
		v.space.remember(e)
		return
	}
	freedAt, _ := v.space.oldestUnerased()
	v.space.release([]extent{e}, freedAt)
	v.space.noteRefusal(v.rt.Elapsed())
}
