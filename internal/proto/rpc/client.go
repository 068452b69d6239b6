package rpc

import (
	"cmp"
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
)

// sweepTicks is how often a client looks for idle connections.
const sweepTicks = 50

// ErrClosed is the error of calls on a closed Client.
var ErrClosed = errors.New("the client is closed")

// Client is a wire.Network. It dials an address when it first calls it, and hangs up when it has stopped calling.
type Client struct {
	*endpoint
	began    time.Time
	peers    sync.Map     // address to *peer
	sessions atomic.Int64 // that have not ended
}

// NewClient returns a client that dials on demand.
func NewClient(config *tls.Config) *Client { return defaultLimits().NewClient(config) }

// NewClient returns a client that keeps to the limits.
func (l Limits) NewClient(config *tls.Config) *Client {
	c := &Client{endpoint: newEndpoint(config, l), began: time.Now()}
	ticks := 0
	go everyTick(c.open.Done(), func() {
		c.watchlist.check()
		ticks++
		if ticks%sweepTicks == 0 || c.surplus() > 0 {
			c.sweep(c.now())
		}
	})
	return c
}

// Close fails every call, present or future.
func (c *Client) Close() { c.close() }

// Send implements wire.Network.
func (c *Client) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	if err := c.peer(address).send(req, timeout, done); err != nil {
		done(nil, err)
	}
}

func (c *Client) now() time.Duration { return time.Since(c.began) }

func (c *Client) peer(address string) *peer {
	p, ok := c.peers.Load(address)
	if !ok {
		p, _ = c.peers.LoadOrStore(address, &peer{client: c, address: address})
	}
	return p.(*peer)
}

func (c *Client) surplus() int { return int(c.sessions.Load()) - c.limits.Connections }

// sweep closes the connections that have been idle for long. While the client has too many, it also closes others
// that await no answer, beginning with those that would expire first.
func (c *Client) sweep(now time.Duration) {
	var idle []idleSession
	for _, p := range c.peers.Range {
		idle = p.(*peer).appendIdle(idle)
	}
	if c.surplus() > 0 {
		slices.SortFunc(idle, func(a, b idleSession) int { return cmp.Compare(a.expires, b.expires) })
	}
	for _, s := range idle {
		if s.expires <= now || c.surplus() > 0 {
			s.session.endIfUnusedSince(s.lastID)
		}
	}
}
