package pieces

import (
	"errors"
	"io/fs"
	"time"

	"baton.example/baton/internal/store/disk"
)

// A device can refuse a write though it shows free space: under a quota, or if it copies on write, and then even an
// overwrite or a sync. That costs the puts that are under way, and nothing else. All other changes wait for room.
const (
	// ballastName is a file that only holds space, so that drops and moves can be logged when the device has none.
	ballastName = "ballast"
	// doubtFor is how long a device that has refused a write counts as full.
	doubtFor  = 5 * time.Second
	roomRetry = 200 * time.Millisecond
	// startRetries bounds the wait of a start, which holds up the other disks.
	startRetries = 50
)

// awaitRoom gives up the ballast, or else waits a while. It reports whether to try again.
func (v *volume) awaitRoom() bool {
	v.locked(func() { v.space.noteRefusal(v.rt.Elapsed()) })
	v.wakeEraser.Notify()
	if v.dir.Remove(ballastName) == nil {
		v.hasBallast.Store(false)
		v.log.Warn("the device has no room at all: giving up the ballast")
		return true
	}
	v.mu.Lock()
	patient := v.opened.IsOpen() || v.space.startWaits < startRetries
	v.space.startWaits++
	v.mu.Unlock()
	return patient && !v.stopped.Wait(v.rt, roomRetry)
}

// keepBallast makes the ballast if it is missing, and there is room to spare.
func (v *volume) keepBallast() error {
	size := v.tuning.Ballast
	if size <= 0 || v.hasBallast.Load() || v.status().Room < 2*size {
		return nil
	}
	v.hasBallast.Store(true)
	err := v.watched(func() error {
		f, err := v.dir.Open(ballastName)
		if errors.Is(err, fs.ErrNotExist) {
			f, err = v.dir.Create(ballastName)
		}
		if err != nil {
			return err
		}
		return errors.Join(f.Allocate(size), f.Close())
	})
	switch {
	case disk.IsFull(err):
		v.hasBallast.Store(false)
		return nil
	case errors.Is(err, disk.ErrNoHoles): // it cannot allocate either
		return nil
	}
	return err
}

// shedPuts fails the puts whose bytes a refused commit may have lost: those that are written, and the one that is being.
func (v *volume) shedPuts() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.err != nil {
		return // stop has answered them
	}
	v.space.logRefused = true
	v.space.logRefusals++
	for _, c := range v.queue.changes[:v.queue.written] {
		v.shed(c)
	}
}

// shed answers a put at once, since the changes before it may have to wait for room. The caller holds mu.
func (v *volume) shed(c *change) {
	if c.op.Kind != opPut {
		return
	}
	if !c.settled {
		c.settled, c.err = true, ErrFull
		v.space.release(c.op.Row.Extents, v.rt.Elapsed())
	}
	c.answer(c.err)
}

// isJammed reports whether nothing can be committed until the device has room. The caller holds mu.
func (v *volume) isJammed() bool {
	return v.space.logRefused || v.space.indexWaits > 0 && v.unflushed() >= v.data.LogPages-1
}

func (v *volume) jammed() (jammed bool) {
	v.locked(func() { jammed = v.isJammed() })
	return jammed
}
