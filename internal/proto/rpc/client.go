package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
)

const (
	// redialAfter is how long calls fail at once after a dial has failed.
	redialAfter = 50 * time.Millisecond
	// suspectWait is how long calls keep joining a dial to a peer that was silent. Later ones fail at once.
	suspectWait = 250 * time.Millisecond
	// A session with no call for idleTicks takes no more, and is closed after linger.
	idleTicks = int(5 * time.Minute / tick)
	linger    = 5 * time.Second
)

// ErrClosed is the error of calls on a closed Client.
var ErrClosed = errors.New("the client is closed")

// Client is a wire.Network. It keeps two connections to each address that it calls: for small calls, and for bulk.
type Client struct {
	config  *tls.Config
	limits  Limits
	began   time.Time
	open    context.Context
	close   context.CancelFunc
	peers   sync.Map // address to *peer
	buffers *bufferPool
}

type peer struct{ small, bulk lane }

// NewClient returns a client that dials on demand.
func NewClient(config *tls.Config) *Client { return defaultLimits().NewClient(config) }

// NewClient returns a client that keeps to the limits.
func (l Limits) NewClient(config *tls.Config) *Client {
	c := &Client{config: config, limits: l, began: time.Now(), buffers: newBufferPool()}
	c.open, c.close = context.WithCancel(context.Background())
	go everyTick(c.open.Done(), c.checkSessions)
	return c
}

// Close fails every call, present or future.
func (c *Client) Close() { c.close() }

// Send implements wire.Network.
func (c *Client) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	p := c.peer(address)
	l := &p.small
	if req.Kind().Bulk() {
		l = &p.bulk
	}
	now := c.now()
	s, err := l.session(c, address, now)
	if err == nil {
		err = s.send(req, now+min(timeout, never-now), done)
	}
	if err != nil {
		done(nil, err)
	}
}

func (c *Client) now() time.Duration { return time.Since(c.began) }

func (c *Client) peer(address string) *peer {
	p, ok := c.peers.Load(address)
	if !ok {
		p, _ = c.peers.LoadOrStore(address, &peer{})
	}
	return p.(*peer)
}

func (c *Client) checkSessions() {
	for _, value := range c.peers.Range {
		p := value.(*peer)
		for _, l := range [...]*lane{&p.small, &p.bulk} {
			if s := l.current.Load(); s != nil {
				s.check()
				l.retireIfIdle(s)
			}
		}
	}
}

// lane is a succession of sessions with one peer, of which only the current one takes calls.
type lane struct {
	current atomic.Pointer[session]
	dialing sync.Mutex
	// Only the tick touches these: the session's last call as of the tick before, and the ticks since it had one.
	lastID callID
	idle   int
}

// retireIfIdle keeps a server from holding a connection to every server that it has ever called.
// The next call dials anew. One that has just picked the old session has a while to end on it.
func (l *lane) retireIfIdle(s *session) {
	s.mu.Lock()
	lastID, waiting := s.lastID, len(s.calls.byID)
	s.mu.Unlock()
	l.idle++
	if lastID != l.lastID || waiting > 0 {
		l.lastID, l.idle = lastID, 0
	}
	if l.idle >= idleTicks && l.current.CompareAndSwap(s, nil) {
		l.idle = 0
		time.AfterFunc(linger, func() { s.end(errors.New("the connection was idle")) })
	}
}

// session returns the session that a call should join, or why the peer is not worth trying now.
func (l *lane) session(c *Client, address string, now time.Duration) (*session, error) {
	if s := l.current.Load(); s != nil && s.link.Load() != nil && s.ending.Load() == nil {
		return s, nil
	}
	if c.open.Err() != nil {
		return nil, ErrClosed
	}
	l.dialing.Lock()
	defer l.dialing.Unlock()
	suspect := false
	if s := l.current.Load(); s != nil {
		end, connected := s.ending.Load(), s.link.Load() != nil
		switch {
		case end == nil && !connected && s.suspect && now-s.began > suspectWait:
			return nil, fmt.Errorf("%s: %w", address, errSilent)
		case end == nil:
			return s, nil
		case !connected && now-end.at < redialAfter:
			return nil, end.err
		}
		suspect = end.silent
	}
	s := startSession(c, address, suspect)
	l.current.Store(s)
	return s, nil
}
