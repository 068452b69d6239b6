// Package env is the seam between protocol code and the machine: clocks, tasks, randomness and buffers.
//
// Code that the simulator runs is written in plain blocking style, under three rules that make it deterministic there:
//   - It starts tasks with Runtime.Go and blocks only in Signal.Wait. It uses no go statement, channel or timer.
//   - It never holds a mutex while it blocks.
//   - Nothing that it sends, stores or schedules depends on the order of a Go map.
package env

import (
	"time"

	"baton.example/baton/internal/sys/buffer"
)

// Forever is a timeout that never fires.
const Forever time.Duration = 1<<63 - 1

// Runtime is what one process may ask of its machine.
type Runtime interface {
	// Now reads the wall clock, which may be skewed and may jump. It only ever decides when a handover starts.
	Now() time.Time
	// Elapsed reads the monotonic clock. Timeouts use it.
	Elapsed() time.Duration
	// Go runs f as a new task.
	Go(f func())
	NewSignal() Signal
	// Uint64 returns a random number that no other process will repeat.
	Uint64() uint64
	// Buffers returns the pool that the process keeps file bytes in.
	Buffers() *buffer.Pool
}

// Signal wakes one waiting task. A Notify with no waiter is kept, and several collapse into one.
type Signal interface {
	Notify()
	// Wait reports whether it was notified before the timeout. Only one task waits at a time.
	Wait(timeout time.Duration) bool
}

// Sleep blocks the calling task for d.
func Sleep(rt Runtime, d time.Duration) { rt.NewSignal().Wait(d) }

// UntilTick returns how long it is until the monotonic clock next shows a multiple of period.
// Tasks that look at something regularly wait for that, so that they wake together. Waking is most of what an idle process costs.
func UntilTick(rt Runtime, period time.Duration) time.Duration {
	period = max(period, 1)
	return period - (rt.Elapsed()%period+period)%period
}

// Jitter returns a random duration in [d/2, d].
func Jitter(rt Runtime, d time.Duration) time.Duration {
	return d/2 + time.Duration(rt.Uint64()%uint64(d/2+1))
}
