package pieces

import (
	"errors"
	"time"

	"baton.example/baton/internal/store/disk"
)

// punchPages is the most that one call punches, since writes to the file wait for it.
const punchPages = 16 << 10

// runEraser punches free pages: all of them before any is half as old as the deadline, and sooner if there are too many.
func (v *volume) runEraser() error {
	// What the last run had freed, or had written and not logged, could be in any free page.
	if err := v.erase(v.space.cold); err != nil {
		return err
	}
	for !v.tasks.Stopped() {
		if err := errors.Join(v.measure(), v.punchWhile(func() bool { return v.space.hasExcess(v.state.Used) })); err != nil {
			return err
		}
		if err := v.keepBallast(); err != nil {
			return err
		}
		if v.isVacant() {
			return v.leave()
		}
		within := v.eraseWithin()
		if v.beginPass(within / 2) {
			if err := v.erase(v.space.warm); err != nil {
				return err
			}
		}
		v.wakeEraser.Wait(min(max(within/8, 10*time.Millisecond), tick))
	}
	return nil
}

func (v *volume) beginPass(age time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	due := v.space.unerased && v.rt.Elapsed()-v.space.warmSince >= age
	if due {
		v.space.unerased, v.space.erasing, v.space.passSince = false, true, v.space.warmSince
	}
	return due
}

// erase punches every page that stays in a set throughout the pass, and syncs. The others have been overwritten.
func (v *volume) erase(set *extentSet) error {
	defer v.locked(func() { v.space.erasing = false })
	for n := range v.data.files {
		if err := v.eraseFile(set, n); err != nil {
			return err
		}
	}
	if !v.data.anyDirty() {
		return nil
	}
	return v.submit(&change{op: op{Kind: opSync}}).Wait()
}

func (v *volume) eraseFile(set *extentSet, n int) error {
	var all extent
	err := v.watched(func() (err error) {
		all, err = v.data.written(n)
		return err
	})
	for from := all.Start; err == nil || errors.Is(err, disk.ErrNoSpace); {
		v.mu.Lock()
		e, found := set.next(from)
		if !found || e.Start >= all.end() {
			v.mu.Unlock()
			return nil
		}
		e.Pages = min(e.Pages, all.end()-e.Start, punchPages)
		from, err = e.end(), v.punchAndUnlock(set, e)
	}
	return err
}

// punchWhile punches warm extents while wanted, which runs under mu, returns true.
// It takes the largest first, which gives the most back for each call.
func (v *volume) punchWhile(wanted func() bool) error {
	for {
		v.mu.Lock()
		if !wanted() || v.space.warm.pages == 0 {
			v.mu.Unlock()
			return nil
		}
		e, _ := v.space.warm.bySize.Max()
		e.Pages = min(e.Pages, punchPages)
		if err := v.punchAndUnlock(v.space.warm, e); errors.Is(err, disk.ErrNoSpace) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// punchAndUnlock moves an extent from a set to the cold pages. The caller holds mu, under which it chose the extent.
// A hole can cost the file system a block of its own. If it has none, the extent is left warm, for the next pass.
func (v *volume) punchAndUnlock(set *extentSet, e extent) error {
	var warm page
	if set == v.space.warm {
		warm = e.Pages
	}
	set.remove(e)
	v.space.punching += warm
	v.mu.Unlock()

	err := v.watched(func() error { return v.data.punch(e) })
	if err == nil {
		err = v.measure()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.space.punching -= warm
	if err != nil {
		v.space.release([]extent{e}, v.space.passSince)
		v.space.noteRefusal(v.rt.Elapsed())
	} else {
		v.space.cold.add(e)
	}
	return err
}
