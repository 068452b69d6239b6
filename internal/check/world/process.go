package world

import (
	"time"

	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// Process is one run of a program. A restart is a new Process with the same name.
type Process struct {
	// Name is also the process's host on a Network.
	Name string
	// Skew is how far its wall clock is ahead. Changing it makes the clock jump.
	Skew time.Duration

	w       *World
	began   time.Duration
	buffers *buffer.Pool
	dead    bool
	paused  bool
	held    []*event // what fell due during the pause
	atDeath []func()
}

// NewProcess returns a process with no tasks.
func (w *World) NewProcess(name string) *Process {
	return &Process{Name: name, w: w, began: w.now, buffers: buffer.NewChecked()}
}

// Buffers implements env.Runtime. The pool is a checked one.
func (p *Process) Buffers() *buffer.Pool { return p.buffers }

// Now implements env.Runtime.
func (p *Process) Now() time.Time { return p.w.Now().Add(p.Skew) }

// Elapsed implements env.Runtime. It keeps counting during a pause.
func (p *Process) Elapsed() time.Duration { return p.w.now - p.began }

// LoseTime puts the monotonic clock behind, as if the machine had just been suspended for so long.
func (p *Process) LoseTime(d time.Duration) { p.began += d }

// Uint64 implements env.Runtime.
func (p *Process) Uint64() uint64 { return p.w.Uint64() }

// NewSignal implements env.Runtime.
func (p *Process) NewSignal() env.Signal { return &signal{w: p.w} }

// Go implements env.Runtime.
func (p *Process) Go(f func()) {
	if !p.dead {
		t := p.w.newTask()
		t.wake.process, t.job = p, f
		p.w.ready(t)
	}
}

// Do runs f as a task and runs the world until f returns. It reports whether f did so within limit.
func (p *Process) Do(limit time.Duration, f func()) bool {
	returned := false
	p.Go(func() {
		f()
		returned = true
	})
	return p.w.RunUntil(limit, func() bool { return returned })
}

// Kill ends the process. None of its code runs again, not even deferred calls, until the world is closed.
// If one of its own tasks calls Kill, the call does not return.
func (p *Process) Kill() {
	if !p.dead {
		p.dead = true
		for _, f := range p.atDeath {
			f()
		}
	}
	if t := p.w.running; t != nil && t.wake.process == p {
		t.suspend()
	}
}

// Dead reports whether the process has been killed.
func (p *Process) Dead() bool { return p.dead }

// Pause holds back the process's tasks, timers and messages until Resume.
func (p *Process) Pause() { p.paused = true }

// Resume lets all that was held back happen, in random order.
func (p *Process) Resume() {
	for _, e := range p.held {
		if e.held {
			p.w.schedule(e, 0)
		}
	}
	p.paused, p.held = false, nil
}
