package world_test

import (
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

func newWorld(t *testing.T) *world.World {
	w := world.New(1)
	t.Cleanup(w.Close)
	return w
}

func TestTheSeedDecidesTheOrderOfTasks(t *testing.T) {
	order := func(seed uint64) (ran []int) {
		w := world.New(seed)
		defer w.Close()
		p := w.NewProcess("p")
		for i := range 20 {
			p.Go(func() { ran = append(ran, i) })
		}
		w.Run(time.Second)
		return ran
	}
	if a, again, b := order(1), order(1), order(2); len(a) != 20 || !slices.Equal(a, again) || slices.Equal(a, b) {
		t.Errorf("seed 1 ran %v and then %v; seed 2 ran %v", a, again, b)
	}
}

func TestSignalsCollapseAndTimeOut(t *testing.T) {
	w := newWorld(t)
	p := w.NewProcess("p")
	s := p.NewSignal()
	s.Notify()
	s.Notify()
	w.After(90*time.Minute, s.Notify)
	var got []bool
	p.Do(2*time.Hour, func() { got = append(got, s.Wait(time.Hour), s.Wait(time.Hour), s.Wait(env.Forever)) })
	if !slices.Equal(got, []bool{true, false, true}) || p.Elapsed() != 90*time.Minute {
		t.Errorf("waits returned %v after %v", got, p.Elapsed())
	}
}

func TestAKilledProcessDoesNothingAndLeavesNoGoroutine(t *testing.T) {
	before := runtime.NumGoroutine()
	w := world.New(1)
	p := w.NewProcess("p")
	effects := 0
	for range 50 {
		p.Go(func() {
			defer func() {
				effects++
				env.Sleep(p, time.Second)
			}()
			env.Sleep(p, time.Second)
		})
	}
	p.Go(func() {
		env.Sleep(p, time.Millisecond)
		p.Go(func() { effects++ })
		p.Kill()
		effects++
	})
	w.Run(time.Hour)
	if effects != 0 {
		t.Errorf("%d effects after death", effects)
	}
	w.Close()
	if runtime.NumGoroutine() > before || w.Err() != nil {
		t.Errorf("%d goroutines before and %d after; error %v", before, runtime.NumGoroutine(), w.Err())
	}
}

func TestAPauseHoldsTimersBack(t *testing.T) {
	w := newWorld(t)
	p := w.NewProcess("p")
	w.After(time.Millisecond, p.Pause)
	w.After(time.Minute, p.Resume)
	if !p.Do(time.Hour, func() { env.Sleep(p, time.Second) }) || p.Elapsed() != time.Minute {
		t.Errorf("woke after %v", p.Elapsed())
	}
}

func TestPanicsAndSpinsFailTheWorld(t *testing.T) {
	for want, task := range map[string]func(*world.Process){
		"panicked: boom": func(*world.Process) { panic("boom") },
		"without time passing": func(p *world.Process) {
			for {
				env.Sleep(p, 0)
			}
		},
	} {
		w := newWorld(t)
		p := w.NewProcess("p")
		if p.Do(time.Second, func() { task(p) }) || w.Err() == nil || !strings.Contains(w.Err().Error(), want) {
			t.Errorf("got %v, want %q", w.Err(), want)
		}
	}
}

func TestNetworkFaults(t *testing.T) {
	meddle := func(f func(*world.Packet)) func(*world.World, *world.Network, *world.Process) {
		return func(_ *world.World, n *world.Network, _ *world.Process) { n.Meddle = f }
	}
	for name, c := range map[string]struct {
		fault   func(w *world.World, n *world.Network, server *world.Process)
		err     error
		handled int
	}{
		"none":        {meddle(nil), nil, 1},
		"repeat":      {meddle(func(p *world.Packet) { p.Repeat = time.Second }), nil, 2},
		"late":        {meddle(func(p *world.Packet) { p.Delay = time.Minute }), wire.ErrTimeout, 1},
		"reset":       {meddle(func(p *world.Packet) { p.Reset = true }), world.ErrReset, 0},
		"cut out":     {func(_ *world.World, n *world.Network, _ *world.Process) { n.Cut("a", "b") }, wire.ErrTimeout, 0},
		"cut back":    {func(_ *world.World, n *world.Network, _ *world.Process) { n.Cut("b", "a") }, wire.ErrTimeout, 1},
		"mended":      {func(_ *world.World, n *world.Network, _ *world.Process) { n.Cut("a", "b")() }, nil, 1},
		"dead":        {func(_ *world.World, _ *world.Network, b *world.Process) { b.Kill() }, world.ErrRefused, 0},
		"dies midway": {func(w *world.World, _ *world.Network, b *world.Process) { w.After(time.Second/2, b.Kill) }, world.ErrReset, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			n, a, b, handled := world.NewNetwork(w), w.NewProcess("a"), w.NewProcess("b"), 0
			n.Listen(b, func(req *wire.Request) *wire.Reply {
				handled++
				env.Sleep(b, time.Second)
				return &wire.Reply{Problem: req.Admin.Command, Attachment: req.Attachment}
			})
			c.fault(w, n, b)
			answers := 0
			req := &wire.Request{Admin: &wire.Admin{Command: "echo"}, Attachment: []byte("bytes")}
			n.From(a).Send("b", req, 10*time.Second, func(reply *wire.Reply, err error) {
				answers++
				if !errors.Is(err, c.err) || err == nil && reply.Problem+string(reply.Attachment) != "echobytes" {
					t.Errorf("got %+v, %v; want error %v", reply, err, c.err)
				}
			})
			w.Run(time.Hour)
			if answers != 1 || handled != c.handled {
				t.Errorf("%d answers, and handled %d times; want 1 and %d", answers, handled, c.handled)
			}
		})
	}
}
