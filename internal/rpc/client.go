package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/wire"
)

const (
	// redialAfter is how long calls fail at once after a dial has failed.
	redialAfter = 50 * time.Millisecond
	// suspectWait is how long calls keep joining a dial to a peer that was silent. Later ones fail at once.
	suspectWait = 250 * time.Millisecond
)

// ErrClosed is the error of calls on a closed Client.
var ErrClosed = errors.New("the client is closed")

// Client is a wire.Network. It keeps two connections to each address that it calls: for small calls, and for bulk.
type Client struct {
	config  *tls.Config
	began   time.Time
	open    context.Context
	close   context.CancelFunc
	peers   sync.Map // address to *peer
	buffers *bufferPool
}

type peer struct{ small, bulk lane }

// NewClient returns a client that dials on demand.
func NewClient(config *tls.Config) *Client {
	c := &Client{config: config, began: time.Now(), buffers: newBufferPool()}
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
	if req.Bulk() {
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
			}
		}
	}
}

// lane is a succession of sessions with one peer, of which at most the current one is alive.
type lane struct {
	current atomic.Pointer[session]
	dialing sync.Mutex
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
