package blob

import (
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// probeEvery is how often a holder that has failed or is full is asked whether it has recovered.
	probeEvery = 500 * time.Millisecond
	// hungAfter is how long a holder may leave all its copies unanswered before it is taken to have failed.
	hungAfter = time.Second
	// forgetSlowness is the half-life of a holder's measured wait while it is sent nothing.
	forgetSlowness = time.Second
)

// holders is what a writer has learned about each server from the copies that it has sent there.
type holders struct {
	mu    sync.Mutex
	known map[config.ServerID]*holderState
	unfit []config.ServerID // by the controller's word
}

type holderState struct {
	// wait is a moving average of how long a copy took.
	wait    time.Duration
	waiting int
	// heard is when it last answered, or was first asked since.
	heard time.Duration
	// room is what it last said that it has, or zero if it has not said.
	room int64

	failed, full bool
	probed       time.Duration
}

// HearUnfit replaces the servers that the controller takes to be down or full. Finding that out by sending them copies would cost
// each writer's first blobs their third.
func (c *Client) HearUnfit(servers []config.ServerID) {
	c.holders.mu.Lock()
	defer c.holders.mu.Unlock()
	c.holders.unfit = servers
}

// of needs the lock.
func (h *holders) of(id config.ServerID) *holderState {
	if h.known == nil {
		h.known = map[config.ServerID]*holderState{}
	}
	if h.known[id] == nil {
		h.known[id] = new(holderState)
	}
	return h.known[id]
}

// expectedWait is how long the next copy is likely to take.
func (s *holderState) expectedWait(now time.Duration) time.Duration {
	silent := now - s.heard
	if s.waiting > 0 {
		return max(s.wait, silent)
	}
	return s.wait >> min(silent/forgetSlowness, 32)
}

func (s *holderState) unfit(now time.Duration) bool {
	return s.failed || s.full || s.waiting > 0 && now-s.heard > hungAfter
}

func (h *holders) asked(id config.ServerID, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.of(id)
	if s.waiting == 0 {
		s.wait, s.heard = s.expectedWait(now), now
	}
	s.waiting++
}

// answered takes the outcome of a copy or a probe that was sent at began. reply is nil if the call failed.
func (h *holders) answered(id config.ServerID, began, now time.Duration, reply *wire.Reply) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.of(id)
	s.waiting--
	s.heard = now
	s.failed = reply == nil || reply.Status == wire.Failed || reply.Status == wire.NotReady
	if s.failed {
		s.probed = now
		return
	}
	if reply.Status == wire.OK || reply.Status == wire.Full {
		s.room, s.full = reply.Room, reply.Status == wire.Full || reply.Room <= 0
		s.wait += (now - began - s.wait) / 4
	}
}

// fitness is how good a group is for a new blob. Its worst holder decides.
type fitness struct {
	// absent are the unfit holders that are excused, or that the controller has named. The others may merely be busy.
	absent int

	unfit int // holders
	wait  time.Duration
	room  int64 // zero if no holder has said
}

// judge also returns the unfit holders that are due for a probe, which the caller must send.
func (h *holders) judge(g *config.Group, excused []config.ServerID, now time.Duration) (f fitness, probe []config.ServerID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range g.Holders[:config.Copies] {
		if slices.Contains(excused, id) || slices.Contains(h.unfit, id) {
			f.unfit++
			f.absent++
			continue
		}
		s := h.of(id)
		f.wait = max(f.wait, s.expectedWait(now))
		if s.room > 0 && (f.room == 0 || s.room < f.room) {
			f.room = s.room
		}
		if !s.unfit(now) {
			continue
		}
		f.unfit++
		if s.waiting == 0 && now-s.probed >= probeEvery {
			s.probed = now
			probe = append(probe, id)
		}
	}
	return f, probe
}
