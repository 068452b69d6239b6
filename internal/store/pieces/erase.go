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
		if err := errors.Join(v.measure(), v.punchExcess()); err != nil {
			return err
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
		v.space.unerased = false
	}
	return due
}

// erase punches every page that stays in a set throughout the pass, and syncs. The others have been overwritten.
func (v *volume) erase(set *extentSet) error {
	for n := range v.data.files {
		var left extent
		err := v.watched(func() (err error) {
			left, err = v.data.written(n)
			return err
		})
		for more := true; more && err == nil; {
			more, err = v.punch(set, func() (extent, bool) {
				e, ok := set.next(left.Start)
				if !ok || e.Start >= left.end() {
					return e, false
				}
				e.Pages = min(e.Pages, left.end()-e.Start, punchPages)
				left = extent{e.end(), left.end() - e.end()}
				return e, true
			})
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

// punchExcess takes the largest extents first, which gives the most back for each call.
func (v *volume) punchExcess() (err error) {
	for more := true; more && err == nil; {
		more, err = v.punch(v.space.warm, func() (extent, bool) {
			e, _ := v.space.warm.bySize.Max()
			e.Pages = min(e.Pages, punchPages)
			return e, v.space.hasExcess(v.state.Used)
		})
	}
	return err
}

// punch moves the extent that pick chooses, under mu, from a set to the cold pages. It reports whether there was one.
func (v *volume) punch(set *extentSet, pick func() (extent, bool)) (bool, error) {
	v.mu.Lock()
	e, ok := pick()
	if ok {
		set.remove(e)
	}
	if ok && set == v.space.warm {
		v.space.punching = e.Pages
	}
	v.mu.Unlock()
	if !ok {
		return false, nil
	}
	punch := func() error { return v.data.punch(e) }
	err := v.watched(punch)
	// A hole can cost the file system a block, to split an extent of its own.
	for errors.Is(err, disk.ErrNoSpace) && v.tasks.Sleep(tick) {
		err = v.watched(punch)
	}
	err = errors.Join(err, v.measure())
	v.mu.Lock()
	defer v.mu.Unlock()
	v.space.punching = 0
	v.space.cold.add(e)
	return true, err
}
