package world

import (
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"baton.example/baton/internal/sys/env"
)

// task is a coroutine. It runs one job after another, so that its stack is grown only once.
type task struct {
	wake         event // when it runs next, and for which process
	job          func()
	yield        func(struct{}) bool
	stop         func()
	stalledUntil time.Duration
}

// unwind is the panic that ends a task when its world is closed.
type unwind struct{}

func (w *World) newTask() *task {
	if last := len(w.idle) - 1; last >= 0 {
		t := w.idle[last]
		w.idle = w.idle[:last]
		return t
	}
	t := &task{}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (unwind{}) && !t.wake.process.dead {
				w.Fail(fmt.Errorf("%s panicked: %v\n%s", t.wake.process.Name, r, debug.Stack()))
			}
		}()
		t.yield = yield
		for {
			t.job()
			t.job = nil
			w.idle = append(w.idle, t)
			if !yield(struct{}{}) {
				return
			}
		}
	})
	t.stop = stop
	t.wake.run = func() {
		w.running = t
		next()
		w.running = nil
	}
	w.tasks = append(w.tasks, t)
	return t
}

func (w *World) ready(t *task) {
	var stall time.Duration
	if w.Stall != nil {
		stall = w.Stall(t.wake.process)
	}
	w.schedule(&t.wake, stall)
	t.stalledUntil = w.now + stall
}

// EndStalls lets every task that is waiting out a Stall run now.
func (w *World) EndStalls() {
	for _, t := range w.tasks {
		if t.stalledUntil > w.now && t.wake.at == t.stalledUntil {
			t.stalledUntil = 0
			w.schedule(&t.wake, 0)
		}
	}
}

func (t *task) suspend() {
	if !t.yield(struct{}{}) {
		panic(unwind{})
	}
}

// Close kills every process and unwinds its tasks, so that no goroutine is left.
// Their deferred calls run now, when nobody is looking any more.
func (w *World) Close() {
	defer pauseCollector()()
	w.Trace, w.Stall = nil, nil
	for _, t := range w.tasks {
		t.wake.process.dead = true
	}
	for i := 0; i < len(w.tasks); i++ { // a deferred call may add one
		w.running = w.tasks[i]
		w.running.stop()
	}
	w.tasks, w.idle, w.running, w.queue = nil, nil, nil, nil
}

type signal struct {
	w        *World
	notified bool
	waiter   *task
}

func (s *signal) Notify() {
	if !s.notified && s.waiter != nil && !s.waiter.wake.process.dead {
		s.w.ready(s.waiter)
	}
	s.notified = true
}

func (s *signal) Wait(timeout time.Duration) bool {
	if !s.notified {
		t := s.w.running
		if t == nil {
			panic("Signal.Wait outside a task: a callback that must not block has blocked")
		}
		if s.waiter != nil {
			panic("two tasks wait for one Signal")
		}
		s.waiter = t
		if timeout < env.Forever/2 {
			s.w.schedule(&t.wake, timeout)
		}
		t.suspend()
		s.waiter = nil
	}
	notified := s.notified
	s.notified = false
	return notified
}
