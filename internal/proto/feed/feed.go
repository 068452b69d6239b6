// Package feed holds a process's newest config, and passes its changes on to tasks and to other processes.
// Servers do so as well as control members, so a fixed window reaches everyone even if the control plane stops.
package feed

import (
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	keptDeltas = config.KeptHashes
	keptBytes  = 16 << 20
	// A reply stops at the first delta past either of these. Its receiver holds a config for each until all are synced.
	replyBytes  = 512 << 10
	replyDeltas = 1024
	maxWait     = 30 * time.Second
)

// Feed is safe for concurrent use, with one task publishing.
type Feed struct {
	rt    env.Runtime
	state atomic.Pointer[state]

	mu     sync.Mutex
	recent [][]byte // consecutive, and the last leads to the current config
	bytes  int
}

type state struct {
	config   *config.Config
	snapshot func() []byte // encodes it once, however many ask
	replaced env.Latch
	// stepped is the Runtime.Elapsed since which the feed has had the config's calendar.
	stepped time.Duration
}

func (f *Feed) newState(c *config.Config) *state {
	s := &state{config: c, snapshot: sync.OnceValue(c.Encode), stepped: f.rt.Elapsed()}
	if old := f.state.Load(); old != nil && old.config.Calendar.Moment() == c.Calendar.Moment() {
		s.stepped = old.stepped
	}
	return s
}

// New returns a feed that starts at c.
func New(rt env.Runtime, c *config.Config) *Feed {
	f := &Feed{rt: rt}
	f.state.Store(f.newState(c))
	return f
}

// Current returns the newest config.
func (f *Feed) Current() *config.Config { return f.state.Load().config }

// MomentAt returns the present, given the cluster's time. It counts on from the calendar's last step by the monotonic clock.
func (f *Feed) MomentAt(now config.Time) record.Moment {
	s := f.state.Load()
	return s.config.MomentAt(now, f.rt.Elapsed()-s.stepped)
}

// Publish makes next the current config. delta led to it, or is nil if it came as a snapshot.
func (f *Feed) Publish(next *config.Config, delta []byte) {
	f.mu.Lock()
	old := f.state.Swap(f.newState(next))
	if delta == nil {
		f.recent, f.bytes = nil, 0
	} else {
		f.recent = append(f.recent, delta)
		f.bytes += len(delta)
		for ; len(f.recent) > keptDeltas || f.bytes > keptBytes; f.recent = f.recent[1:] {
			f.bytes -= len(f.recent[0])
		}
	}
	f.mu.Unlock()
	old.replaced.Open()
}

// Await waits for a config of at least version v. It returns the current one, and whether that is new enough.
func (f *Feed) Await(v config.Version, timeout time.Duration) (*config.Config, bool) {
	s := f.state.Load()
	if s.config.Version >= v {
		return s.config, true
	}
	for deadline := f.rt.Elapsed() + timeout; s.config.Version < v; s = f.state.Load() {
		if left := deadline - f.rt.Elapsed(); left <= 0 || !s.replaced.Wait(f.rt, left) {
			return s.config, false
		}
	}
	return s.config, true
}

// Answer serves a Watch. A watcher that is ahead gets nothing: this process may simply be late.
func (f *Feed) Answer(w *wire.Watch) *wire.Reply {
	f.Await(w.Have+1, min(w.Wait, maxWait))
	s, deltas := f.since(w.Have)
	c := s.config
	reply := &wire.Reply{Version: c.Version, Watch: &wire.WatchReply{}}
	switch {
	case c.Contradicts(w.Have, w.Hash):
		return &wire.Reply{Status: wire.Conflict, Version: c.Version}
	case c.Version > w.Have && len(deltas) == 0:
		reply.Watch.Snapshot = s.snapshot()
	}
	for size := 0; len(deltas) > 0 && size < replyBytes && len(reply.Watch.Deltas) < replyDeltas; deltas = deltas[1:] {
		reply.Watch.Deltas = append(reply.Watch.Deltas, deltas[0])
		size += len(deltas[0])
	}
	return reply
}

// since returns the current state and the deltas from version have to it, or none if they are not all kept.
func (f *Feed) since(have config.Version) (*state, [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.state.Load()
	c := s.config
	if have >= c.Version || c.Version-have > config.Version(len(f.recent)) {
		return s, nil
	}
	return s, f.recent[len(f.recent)-int(c.Version-have):]
}
