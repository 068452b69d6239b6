package pieces

import (
	"errors"
	"time"

	"baton.example/baton/internal/store/disk"
)

// probeEvery bounds the time for which an idle disk can be gone, and its pieces still count as copies.
const probeEvery = 2 * time.Second

// runProbe fails a disk that no longer has its files, or takes no writes.
func (v *volume) runProbe() error {
	var seen uint64
	for v.tasks.Tick(probeEvery) {
		var applied uint64
		v.locked(func() { applied = v.state.Applied })
		idle := applied == seen
		seen = applied
		err := v.watched(func() error {
			if err := v.checkFiles(applied); err != nil || !idle {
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

// check fails if a file has been removed, replaced, unmounted or cut short.
func (d *dataFiles) check() (err error) {
	for _, f := range d.files {
		err = errors.Join(err, f.InPlace(), f.checkSize())
	}
	return err
}

func (d *dataFiles) writeLabel() error { return d.write([]extent{{0, 1}}, d.sealed()) }
