package admission_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

const (
	// The model's core does capacity units of work in a second. A call does its work in steps, and waits for peers in between.
	capacity = 2000
	unit     = time.Second / capacity
	steps    = 4
)

// server is a gate in the simulator's world, before one core that runs steps in order of arrival.
type server struct {
	*world.Process
	t    *testing.T
	w    *world.World
	gate *admission.Gate

	freeAt, worked time.Duration
	peers          func() time.Duration
	roundTrip      time.Duration // of most peers
	window         *turns.Queue  // of a gateway, if calls come through one
}

func newServer(t *testing.T) *server {
	w := world.New(1)
	t.Cleanup(w.Close)
	s := &server{Process: w.NewProcess("s1"), t: t, w: w, peers: func() time.Duration { return time.Millisecond }}
	s.gate = admission.New(s, admission.Machine{
		Cores: 1, Pass: func() { s.compute(unit / 100) }, Used: func() time.Duration { return s.worked },
		RoundTrip: func() time.Duration { return s.roundTrip },
	})
	return s
}

func (s *server) compute(d time.Duration) {
	s.freeAt, s.worked = max(s.freeAt, s.Elapsed())+d, s.worked+d
	env.Sleep(s, s.freeAt-s.Elapsed())
}

func (s *server) run(d time.Duration) {
	s.t.Helper()
	s.w.Run(d)
	if err := s.w.Err(); err != nil {
		s.t.Fatal(err)
	}
}

// team sends calls like one, in the lines from that call's on.
type team struct {
	admission.Call
	more    turns.Work // is learnt only as a call runs, like the size of a download
	lines   int
	refused int
	waits   []time.Duration
}

func (m *team) work() turns.Work { return m.Work + m.more }

func reads(first uint64, lines int) *team {
	return &team{Call: admission.Call{Line: first, Work: admission.Read}, lines: lines}
}

func (s *server) call(by *team) {
	c, began := by.Call, s.Elapsed()
	c.Line += s.w.Uint64N(uint64(by.lines))
	if s.window != nil {
		turn := turns.Turn{Work: 1, Begun: true}
		assert.True(s.window.Await(turn) == nil, "a gateway refuses nothing")
		defer s.window.Leave(&turn)
		c.Waited = s.Elapsed() - began
	}
	if !s.gate.Enter(context.Background(), c) {
		assert.True(!c.Begun, "an overload refuses no call that has begun")
		by.refused++
		return
	}
	for range steps {
		s.compute(time.Duration(by.work()) * unit / steps)
		env.Sleep(s, s.peers())
	}
	s.gate.Leave(c.Line, by.more, s.Elapsed()-began)
	by.waits = append(by.waits, s.Elapsed()-began)
}

// offer sends a share of the capacity, at random times and whatever the answers.
func (s *server) offer(by *team, share float64) {
	s.Go(func() {
		for {
			env.Sleep(s, time.Duration(s.w.ExpFloat64()*float64(unit)*float64(by.work())/share))
			s.Go(func() { s.call(by) })
		}
	})
}

// crowd starts clients that each call again as soon as they have their answer.
func (s *server) crowd(by *team, clients int) {
	for range clients {
		s.Go(func() {
			for {
				s.call(by)
			}
		})
	}
}

// measure runs the world, and keeps only what the teams got meanwhile.
func (s *server) measure(d time.Duration, teams ...*team) {
	s.t.Helper()
	for _, each := range teams {
		each.refused, each.waits = 0, nil
	}
	s.run(d)
}

func (m *team) wait(quantile float64) time.Duration {
	if len(m.waits) == 0 {
		return math.MaxInt64
	}
	slices.Sort(m.waits)
	return m.waits[int(quantile*float64(len(m.waits)-1))]
}

// share returns how much of the capacity the team has had over a span.
func (m *team) share(span time.Duration) float64 {
	return float64(turns.Work(len(m.waits))*m.work()) / span.Seconds() / capacity
}

func (m *team) refusedShare() float64 { return float64(m.refused) / float64(m.refused+len(m.waits)) }
