package env

import (
	"sync"
	"time"
)

// Group runs background tasks that stop together.
type Group struct {
	rt      Runtime
	stopped Latch
	ended   Latch

	mu      sync.Mutex
	running int
	signals []Signal
}

// NewGroup returns a group with no tasks.
func NewGroup(rt Runtime) *Group { return &Group{rt: rt} }

// Go runs f, unless the group has stopped. f must return soon after Stopped turns true.
func (g *Group) Go(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Stopped() {
		return
	}
	g.running++
	g.rt.Go(func() {
		f()
		g.mu.Lock()
		defer g.mu.Unlock()
		g.running--
		if g.running == 0 && g.Stopped() {
			g.ended.Open()
		}
	})
}

// NewSignal returns a signal that Stop also notifies. It lives as long as the group.
func (g *Group) NewSignal() Signal {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.rt.NewSignal()
	g.signals = append(g.signals, s)
	return s
}

// Sleep waits for d, and reports whether the group is still running.
func (g *Group) Sleep(d time.Duration) bool {
	if d <= 0 {
		return !g.Stopped()
	}
	return !g.stopped.Wait(g.rt, d)
}

// Tick is Sleep for UntilTick.
func (g *Group) Tick(period time.Duration) bool { return g.Sleep(UntilTick(g.rt, period)) }

// Stopped reports whether Stop has been called.
func (g *Group) Stopped() bool { return g.stopped.IsOpen() }

// Stop wakes the tasks and waits for them to return.
func (g *Group) Stop() {
	g.mu.Lock()
	g.stopped.Open()
	for _, s := range g.signals {
		s.Notify()
	}
	if g.running == 0 {
		g.ended.Open()
	}
	g.mu.Unlock()
	g.ended.Wait(g.rt, Forever)
}
