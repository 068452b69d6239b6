package pieces

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/store/disk"
)

// probeEvery bounds the time for which an idle disk can be gone, and its pieces still count as copies.
const probeEvery = 2 * time.Second

// runProbe fails a disk that no longer has its files, or takes no writes.
func (v *volume) runProbe() error {
	var seen uint64
	v.locked(func() { seen = v.state.Applied })
	for v.tasks.Tick(probeEvery) {
		var applied uint64
		v.locked(func() { applied = v.state.Applied })
		idle, earlier := applied == seen, seen
		seen = applied
		err := v.watched(func() error {
			if err := cmp.Or(v.checkFiles(applied), v.checkFrame(earlier)); err != nil || !idle {
				return err
			}
			return v.data.writeLabel()
		})
		if err == nil && idle {
			err = v.submit(&change{op: op{Kind: opSync}}).Wait()
		}
		if err != nil && !errors.Is(err, disk.ErrNoSpace) {
			return err
		}
	}
	return nil
}

// checkFiles passes damage to either the label or the last frame, since one bad page says little about the rest.
func (v *volume) checkFiles(applied uint64) error {
	if err := v.data.check(); err != nil {
		return err
	}
	first, err := v.data.readAround(extent{0, 1})
	if err != nil || sealedSize(labelMagic, 0, 0, first) > 0 {
		return err
	}
	at := v.data.framePage(applied)
	last, err := v.data.readAround(extent{at, 1})
	if err != nil || sealedSize(frameMagic, v.data.Salt, at, last) > 0 {
		return err
	}
	return errors.New("the data file has been overwritten, or cannot be read")
}

// checkFrame fails if the file has gone back to before a frame: its page is blank, or has an earlier one. Mere damage is neither.
// The probe asks about the last frame that it saw before, since those of the meantime may have gone into the older file.
// The error has the next start rebuild the index, which would otherwise go on claiming the pieces.
func (v *volume) checkFrame(number uint64) error {
	at := v.data.framePage(number)
	b, err := v.data.read(extent{at, 1})
	if err != nil {
		return nil //nolint:nilerr // one bad page says little about the rest
	}
	var f frame
	sound := unseal(frameMagic, v.data.Salt, at, b, &f) > 0
	if sound && f.Number < number || !slices.ContainsFunc(b, func(c byte) bool { return c != 0 }) {
		return fmt.Errorf("%w: the data file has been replaced by an older copy of itself", ErrCorrupt)
	}
	return nil
}

// check fails if a file has been removed, replaced, unmounted or cut short.
func (d *dataFiles) check() (err error) {
	for _, f := range d.files {
		err = errors.Join(err, disk.CheckFile(f, f.least.Load()))
	}
	return err
}

func (d *dataFiles) writeLabel() error {
	return d.write([]extent{{0, 1}}, d.sealed(d.labelFormat()))
}
