package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"baton.example/baton/client/shared/congestion"
	"baton.example/baton/internal/proto/wire"
)

const (
	// dialTimeout is short because the kernel spaces its own retries ever further apart, long after a partition has
	// healed.
	dialTimeout = time.Second
	// A server that owes an answer sends something every two ticks. After silentTicks without a byte, the calls fail.
	silentTicks = 8
	// Calls wait for a handshake for greetTicks.
	greetTicks = 25
	// A silent peer whose machine still acknowledges is paused or short of CPU, and a new connection would only add to
	// its work. So the old one is kept until giveUpTicks, which is for a proxy that acknowledges what it cannot deliver.
	giveUpTicks = 75
	// probeTicks is how often that machine is given something to acknowledge.
	probeTicks = 4
	// maxCalls bounds the calls that await an answer on one connection.
	maxCalls = 1 << 16
)

var (
	errSilent = errors.New("the peer is silent")
	errIdle   = errors.New("the connection was idle")
)

// session is one attempt to connect, the connection if it succeeds, and the calls that were sent its way.
type session struct {
	peer    *peer
	began   time.Duration
	suspect bool // the session before it ended in silence
	outbox  outbox
	cancel  context.CancelFunc
	watch   watch

	// The peer's lock guards the rest.
	link   *link   // set once the peer has greeted
	ending *ending // set once
	calls  calls
	lastID callID
	used   time.Duration // when the latest call was sent
	// One timer serves all calls. It is moved only for an earlier deadline, so steady traffic seldom touches it.
	timer *time.Timer
	armed time.Duration // when it fires: armed <= calls.earliest()
	// unheard is set while a call has timed out with nothing heard since, so that short timeouts cannot hide silence.
	unheard bool
	silence int  // in ticks
	mute    bool // the silence has lasted so long that calls fail at once
}

type ending struct {
	err     error
	at      time.Duration
	silent  bool
	refused bool // the peer was reached, and the handshake failed
}

func startSession(p *peer, now time.Duration, suspect bool) *session {
	ctx, cancel := context.WithCancel(p.client.open)
	s := &session{
		peer: p, began: now, used: now, suspect: suspect, cancel: cancel,
		calls: calls{byID: map[callID]*call{}}, armed: never,
	}
	s.timer, s.watch.check, s.outbox.failed = time.AfterFunc(never, s.expire), s.check, s.end
	p.client.sessions.Add(1)
	p.client.watchlist.add(&s.watch)
	go func() { s.end(s.run(ctx)) }()
	return s
}

func (s *session) run(ctx context.Context) error {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	conn, err := congestion.Dial(&dialer)(ctx, "tcp", s.peer.address)
	if err != nil {
		return err
	}
	l := newLink(conn, s.peer.client.endpoint)
	context.AfterFunc(ctx, l.close)
	if err := l.greet(clientSide); err != nil {
		return handshakeError{err}
	}
	s.peer.mu.Lock()
	s.link = l
	s.heard()
	express := s.peer.express.current == s
	s.peer.mu.Unlock()
	if express {
		l.setExpress(true)
	}
	s.outbox.open(l)
	defer l.frames.release()
	for {
		f, err := l.frames.next()
		if err != nil {
			return err
		}
		s.deliver(f)
	}
}

// answers reports whether a call would be written at once, to a peer that is not known to be silent.
func (s *session) answers() bool { return s.link != nil && s.ending == nil && !s.mute }

func (s *session) crowded() bool {
	bytes := s.calls.bulkBytes
	if s.answers() {
		bytes += s.link.frames.arriving.Load()
	}
	return bytes > crowdBytes
}

func (s *session) heard() { s.silence, s.unheard, s.mute = 0, false, false }

// add queues a call on a session that has not ended. The caller holds the peer's lock.
func (s *session) add(c *call, f outgoing, now time.Duration) error {
	if len(s.calls.byID) >= maxCalls {
		return ErrBusy
	}
	s.lastID++
	c.id, f.id, f.ended, s.used = s.lastID, s.lastID, &c.ended, now
	if err := s.outbox.push(f, s.peer.client.limits.QueueBytes); err != nil {
		return err
	}
	s.calls.add(c)
	if c.deadline < s.armed {
		s.arm(c.deadline, now)
	}
	s.peer.client.watchlist.add(&s.watch)
	return nil
}

func (s *session) deliver(f frame) {
	s.peer.mu.Lock()
	c := s.calls.take(f.id)
	s.heard()
	if len(f.message) > crowdBytes {
		s.peer.expressUntil = s.peer.client.now() + expressFor
	}
	s.peer.mu.Unlock()
	if c == nil {
		f.payload.Release()
		return
	}
	reply, err := &wire.Reply{}, ErrBusy
	if f.message != nil {
		err = f.decode(reply)
	}
	if err != nil {
		f.payload.Release()
		c.done(nil, err)
		return
	}
	reply.SetCargo(c.kind, f.payload)
	c.done(reply, nil)
}

func (s *session) arm(at, now time.Duration) {
	s.armed = at
	s.timer.Reset(at - now)
}

func (s *session) expire() {
	s.peer.mu.Lock()
	now := s.peer.client.now()
	due := s.calls.takeDue(now)
	s.unheard = s.unheard || len(due) > 0
	s.armed = s.calls.earliest()
	if s.armed != never {
		s.arm(s.armed, now)
	}
	s.peer.mu.Unlock()
	fail(due, wire.ErrTimeout)
}

// check runs at each tick while the peer owes a handshake or an answer, and reports whether it still does.
func (s *session) check() bool {
	s.peer.mu.Lock()
	l := s.link
	if l != nil && (l.didRead.Swap(false) || !l.listening.Load() || !s.owed()) {
		s.heard()
	} else {
		s.silence++
	}
	var failed []*call
	if s.silence >= greetTicks || l != nil && s.silence >= silentTicks {
		s.mute, failed = true, s.calls.takeDue(never)
	}
	if len(s.calls.byID) == 0 && s.armed != never {
		s.armed = never
		s.timer.Stop() // or it would wake the process for nothing
	}
	mute, silence, again := s.mute, s.silence, s.owed() && s.ending == nil
	s.peer.mu.Unlock()

	if !mute {
		return again
	}
	if silence >= giveUpTicks || l != nil && l.unacknowledged() {
		s.end(errSilent)
	} else if l != nil && silence%probeTicks == 0 {
		s.probe()
	}
	fail(failed, s.peer.failure(errSilent))
	return again
}

func (s *session) owed() bool { return s.link == nil || s.mute || s.unheard || len(s.calls.byID) > 0 }

// probe sends an empty request, whose refusal ends the silence.
func (s *session) probe() {
	f := outgoing{id: heartbeatID, message: &wire.Request{}, bytes: entryBytes}
	_ = s.outbox.push(f, s.peer.client.limits.QueueBytes) // a full queue is sending anyway
	s.outbox.flushSoon()
}

// endIfUnusedSince closes an idle connection. Calls are added under the same lock, so none is lost.
func (s *session) endIfUnusedSince(lastID callID) {
	s.endIf(errIdle, func() bool { return s.lastID == lastID })
}

// end closes the connection and fails its calls. Only the first cause counts.
func (s *session) end(cause error) { s.endIf(cause, func() bool { return true }) }

func (s *session) endIf(cause error, due func() bool) {
	s.peer.mu.Lock()
	if s.ending != nil || !due() {
		s.peer.mu.Unlock()
		return
	}
	network, _ := errors.AsType[net.Error](cause)
	silent := errors.Is(cause, errSilent) || network != nil && network.Timeout()
	_, inHandshake := errors.AsType[handshakeError](cause)
	end := &ending{err: s.peer.failure(cause), at: s.peer.client.now(), silent: silent, refused: inHandshake && !silent}
	s.ending = end
	s.peer.client.sessions.Add(-1)
	failed := s.calls.takeDue(never)
	s.timer.Stop()
	s.peer.mu.Unlock()

	s.cancel()
	s.outbox.close()
	fail(failed, end.err)
}

// failure returns the error that a call gets.
func (p *peer) failure(cause error) error {
	if p.client.open.Err() != nil {
		return ErrClosed
	}
	return fmt.Errorf("%s: %w", p.address, cause)
}

func fail(calls []*call, err error) {
	for _, c := range calls {
		c.done(nil, err)
	}
}
