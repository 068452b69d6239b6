package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/nonblock"
)

const (
	// dialTimeout is short because the kernel spaces its own retries ever further apart, long after a partition has healed.
	dialTimeout = time.Second
	// A server that owes an answer sends something every two ticks. After silentTicks without a byte, the session ends.
	silentTicks = 8
	// maxCalls bounds the calls that await an answer on one connection.
	maxCalls = 1 << 16
)

var errSilent = errors.New("the peer is silent")

// session is one attempt to connect, the connection if it succeeds, and the calls that were sent its way.
type session struct {
	client  *Client
	address string
	began   time.Duration
	suspect bool // the session before it ended in silence
	outbox  *outbox
	cancel  context.CancelFunc
	link    atomic.Pointer[link]   // set once the peer has greeted
	ending  atomic.Pointer[ending] // set once, under mu

	mu     sync.Mutex
	calls  calls
	lastID callID
	// One timer serves all calls. It is moved only for an earlier deadline, so steady traffic seldom touches it.
	timer *time.Timer
	armed time.Duration // when it fires: armed <= calls.earliest()
	// unheard is set while a call has timed out with nothing heard since, so that short timeouts cannot hide silence.
	unheard bool
	silence int // in ticks
}

type ending struct {
	err    error
	at     time.Duration
	silent bool
}

func startSession(c *Client, address string, suspect bool) *session {
	ctx, cancel := context.WithCancel(c.open)
	s := &session{
		client: c, address: address, began: c.now(), suspect: suspect, outbox: newOutbox(), cancel: cancel,
		calls: calls{byID: map[callID]*call{}}, armed: never,
	}
	s.timer = time.AfterFunc(never, s.expire)
	go func() { s.end(s.run(ctx)) }()
	return s
}

func (s *session) run(ctx context.Context) error {
	dialer := net.Dialer{Timeout: dialTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", s.address)
	if err != nil {
		return err
	}
	l := newLink(nonblock.Wrap(conn), tls.Client, s.client.config, s.client.buffers)
	context.AfterFunc(ctx, l.close)
	if err := l.greet(); err != nil {
		return err
	}
	s.link.Store(l)
	go func() { s.end(s.outbox.drain(l)) }()
	for frames := (frameReader{from: l.stream}); ; {
		f, err := frames.next()
		if err != nil {
			return err
		}
		s.deliver(f)
	}
}

// send queues a call. If it returns nil, the session will call done exactly once.
func (s *session) send(req *wire.Request, deadline time.Duration, done func(*wire.Reply, error)) error {
	c := &call{kind: req.Kind(), deadline: deadline, done: done}
	s.mu.Lock()
	defer s.mu.Unlock()
	if end := s.ending.Load(); end != nil {
		return end.err
	}
	if len(s.calls.byID) >= maxCalls {
		return ErrBusy
	}
	s.lastID++
	c.id = s.lastID
	if err := s.outbox.push(outgoing{id: c.id, message: req, payload: req.Cargo().Share().Bytes(), ended: &c.ended}, s.client.limits.QueueBytes); err != nil {
		return err
	}
	s.calls.add(c)
	if deadline < s.armed {
		s.arm(deadline)
	}
	return nil
}

func (s *session) deliver(f frame) {
	s.mu.Lock()
	c := s.calls.take(f.id)
	s.mu.Unlock()
	if c == nil {
		return
	}
	if f.message == nil {
		c.done(nil, ErrBusy)
		return
	}
	reply := &wire.Reply{}
	if err := f.decode(reply); err != nil {
		c.done(nil, err)
		return
	}
	reply.SetCargo(c.kind, buffer.Of(f.payload))
	c.done(reply, nil)
}

func (s *session) arm(at time.Duration) {
	s.armed = at
	s.timer.Reset(at - s.client.now())
}

func (s *session) expire() {
	s.mu.Lock()
	due := s.calls.takeDue(s.client.now())
	s.unheard = s.unheard || len(due) > 0
	s.armed = s.calls.earliest()
	if s.armed != never {
		s.arm(s.armed)
	}
	s.mu.Unlock()
	for _, c := range due {
		c.done(nil, wire.ErrTimeout)
	}
}

// check runs at each tick, and ends the session if its peer has owed an answer for too long without sending a byte.
func (s *session) check() {
	l := s.link.Load()
	if l == nil {
		return
	}
	s.mu.Lock()
	if l.socket.didRead.Swap(false) || len(s.calls.byID) == 0 && !s.unheard {
		s.silence, s.unheard = 0, false
	} else {
		s.silence++
	}
	if len(s.calls.byID) == 0 && s.armed != never {
		s.armed = never
		s.timer.Stop() // or it would wake the process for nothing
	}
	silent := s.silence == silentTicks
	s.mu.Unlock()
	if silent {
		s.end(errSilent)
	}
}

// end closes the connection and fails its calls. Only the first cause counts.
func (s *session) end(cause error) {
	s.mu.Lock()
	if s.ending.Load() != nil {
		s.mu.Unlock()
		return
	}
	end := &ending{
		err: fmt.Errorf("%s: %w", s.address, cause), at: s.client.now(),
		silent: errors.Is(cause, errSilent) || errors.Is(cause, os.ErrDeadlineExceeded) || errors.Is(cause, context.DeadlineExceeded),
	}
	if s.client.open.Err() != nil {
		end.err = ErrClosed
	}
	s.ending.Store(end)
	failed := s.calls.takeDue(never)
	s.timer.Stop()
	s.mu.Unlock()

	s.cancel()
	s.outbox.close()
	for _, c := range failed {
		c.done(nil, end.err)
	}
}
