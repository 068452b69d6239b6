package handover

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// A large move gives a server hundreds of sources, each with timers of its own, and each first call costs a handshake.
// Left alone they would call as often on a fleet that is short of CPU, time out, and call again. So they take turns,
// and the slower the answers come, the fewer calls are sent. See journal/decisions/an-overload-must-not-feed-itself.md.

const (
	// fewSources is how many sources a server can have before they take turns. A settled server has about twenty.
	fewSources = 32
	// mostAsked is how many scans and pings then await their answers.
	mostAsked = 2
	// A turn lapses after lapseAfter times the usual wait, so that silent sources do not hold up the others.
	lapseAfter = 4
	leastTurn  = 20 * time.Millisecond
)

// turns bounds the scans and pings that a server has under way. It holds one of each for a source at most.
type turns struct {
	rt     env.Runtime
	send   func(config.ServerID, wire.Request, time.Duration, func(*wire.Reply, error))
	ended  func() bool
	needed atomic.Bool // the server has more than fewSources

	mu      sync.Mutex
	waiting []question
	askers  int           // tasks that run ask
	usual   time.Duration // a moving average of how long answers took
}

// question is a call to a source that waits for its turn.
type question struct {
	source  *source
	request wire.Request
	done    func(*wire.Reply, error)
}

func (q question) isPull() bool { return q.request.Scan != nil && q.request.Scan.Pull }

// holdsUpPull reports whether the source's task waits for this scan, and has a pull to begin.
func (q question) holdsUpPull() bool {
	return q.request.Scan != nil && !q.isPull() && q.source.pullWaits.Load()
}

// post sends a request in its turn. It does not block.
func (t *turns) post(s *source, request wire.Request, done func(*wire.Reply, error)) {
	if !t.needed.Load() {
		t.send(s.id, request, scanTimeout, done)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if request.Ping != nil {
		s.pinger.queued.Store(true)
	}
	t.waiting = append(t.waiting, question{s, request, done})
	if t.askers < mostAsked {
		t.askers++
		t.rt.Go(t.ask)
	}
}

// ask sends one question after another, until none waits.
func (t *turns) ask() {
	for q, lapse, ok := t.next(); ok; q, lapse, ok = t.next() {
		if t.ended() || q.holdsUpPull() {
			q.done(nil, errYield)
			continue
		}
		began, answered := t.rt.Elapsed(), new(env.Latch)
		t.send(q.source.id, q.request, scanTimeout, func(reply *wire.Reply, err error) {
			q.source.unanswered.Store(err != nil)
			if err == nil {
				t.observe(t.rt.Elapsed() - began)
			}
			q.done(reply, err)
			answered.Open()
		})
		answered.Wait(t.rt, lapse)
	}
}

// rank is lowest for the question that goes first. A lost zone's pulls never end, so they must not stand before the others.
func (q question) rank() int {
	switch {
	case !q.isPull() && !q.holdsUpPull():
		return 2
	case q.source.unanswered.Load():
		return 1
	}
	return 0
}

// next takes the oldest question of the lowest rank. If there is none, its caller has retired.
func (t *turns) next() (q question, lapse time.Duration, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.askers--
		return q, 0, false
	}
	i := 0
	for j, other := range t.waiting {
		if other.rank() < t.waiting[i].rank() {
			i = j
		}
	}
	q = t.waiting[i]
	t.waiting = slices.Delete(t.waiting, i, i+1)
	if q.request.Ping != nil {
		q.source.pinger.queued.Store(false)
	}
	return q, max(leastTurn, lapseAfter*t.usual), true
}

func (t *turns) observe(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.usual += (took - t.usual) / 4
}

// callInTurn is Peers.Call for a source's scan.
func (h *Handover) callInTurn(s *source, request wire.Request) (*wire.Reply, error) {
	if !h.turns.needed.Load() {
		return h.Peers.Call(s.id, request, scanTimeout)
	}
	box := env.NewMailbox[peers.Answer](h.Runtime)
	h.turns.post(s, request, func(reply *wire.Reply, err error) {
		box.Put(peers.Answer{From: s.id, Reply: reply, Err: err})
	})
	a, _ := box.Take(env.Forever) // every question is answered or times out
	return a.Reply, a.Problem()
}
