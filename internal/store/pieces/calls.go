package pieces

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/sys/env"
)

const (
	// tick is the watchdog's step. It counts steps and not time, so that a process that was paused blames no disk.
	tick = time.Second
	// After stalledTicks of one call the disk refuses new ones, until that one ends. After hungTicks it has failed.
	stalledTicks = 5
	hungTicks    = 60
	// maxCalls bounds the threads that a disk can block before it is found stalled.
	maxCalls = 1024
)

// calls tracks the calls to a disk that are under way, to find one that hangs, and to keep extents from their next
// piece while a reader may still be in them.
type calls struct {
	running []call // oldest first
	last    uint64
	ticks   int
}

type call struct {
	number uint64
	began  int // in ticks
}

func (c *calls) begin() uint64 {
	c.last++
	c.running = append(c.running, call{c.last, c.ticks})
	return c.last
}

// oldest returns the oldest call that is under way, or else the next.
func (c *calls) oldest() call {
	if len(c.running) == 0 {
		return call{c.last + 1, c.ticks}
	}
	return c.running[0]
}

func (c *calls) stalled() bool { return c.ticks-c.oldest().began > stalledTicks }

func (v *volume) endCall(number uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	i := slices.IndexFunc(v.calls.running, func(c call) bool { return c.number == number })
	v.calls.running = slices.Delete(v.calls.running, i, i+1)
	v.unpin()
}

// unpin releases the extents whose readers have gone. The caller holds mu.
func (v *volume) unpin() {
	if v.space.unpin(v.calls.oldest().number) && v.space.hasExcess(v.state.Used) {
		v.wakeEraser.Notify()
	}
}

// watched runs a step of one of the volume's own tasks, unless the volume has stopped.
func (v *volume) watched(step func() error) error {
	v.mu.Lock()
	err, number := v.err, v.calls.begin()
	v.mu.Unlock()
	defer v.endCall(number)
	if err != nil {
		return err
	}
	return step()
}

// beginRead returns the number of a caller's read, unless the disk takes none. The caller holds mu.
func (v *volume) beginRead() (uint64, error) {
	if v.err != nil {
		return 0, v.err
	}
	if v.calls.stalled() || len(v.calls.running) >= maxCalls {
		return 0, ErrBusy
	}
	return v.calls.begin(), nil
}

// serve runs a caller's read in a task of its own, so that the caller can leave a disk that hangs.
func serve[T any](v *volume, read func() (T, error)) (none T, _ error) {
	v.mu.Lock()
	number, err := v.beginRead()
	if err != nil {
		v.mu.Unlock()
		return none, err
	}
	var result T
	var over atomic.Bool // set by the read when it ends, and by the caller when it leaves
	done := v.rt.NewSignal()
	// Starting it under mu keeps it from coming after the tasks have been stopped.
	v.tasks.Go(func() {
		result, err = read()
		v.endCall(number)
		if over.Swap(true) {
			discard(result)
		}
		done.Notify()
	})
	v.mu.Unlock()
	for range stalledTicks {
		if done.Wait(tick) {
			break
		}
	}
	if over.Swap(true) {
		return result, err
	}
	return none, fmt.Errorf("%w: a read of %s has not ended", ErrBusy, v.disk.name())
}

// serveInPlace is serve in the caller's own task.
func serveInPlace[T any](v *volume, read func() (T, error)) (none T, _ error) {
	v.mu.Lock()
	number, err := v.beginRead()
	v.mu.Unlock()
	if err != nil {
		return none, err
	}
	defer v.endCall(number)
	result, err := read()
	if err != nil {
		return none, cmp.Or(v.failure(), err) // a volume that stops closes its files without waiting for this read
	}
	return result, nil
}

// discard releases the bytes of a result that nobody gets, if it has any.
func discard(result any) {
	if c, ok := result.(content); ok {
		c.blocks.Buffer.Release()
	}
}

// checked fails the disk if its index has failed, and then returns the disk's error.
func (v *volume) checked(indexErr error) error {
	if indexErr == nil {
		return nil
	}
	v.fail(fmt.Errorf("reading the index: %w", indexErr))
	return v.failure()
}

func (v *volume) runWatchdog() {
	for v.tasks.Tick(tick) {
		v.mu.Lock()
		v.calls.ticks++
		age := v.calls.ticks - v.calls.oldest().began
		v.mu.Unlock()
		if age > hungTicks {
			v.fail(errors.New("a read, a write or a sync has not ended for a minute"))
		}
	}
}

// await waits for a signal until ready, which runs under mu, returns true. It reports whether the volume still runs.
func (v *volume) await(wake env.Signal, ready func() bool) bool {
	for {
		v.mu.Lock()
		running := v.err == nil
		done := !running || ready()
		v.mu.Unlock()
		if done {
			return running
		}
		wake.Wait(env.Forever)
	}
}
