package blob

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob/reader"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

// patience is how long one blob may take to store or to fetch.
const patience = 20 * time.Second

// The errors of an upload.
var (
	ErrFull        = errors.New("no group has room")
	ErrUnavailable = errors.New("no group took the bytes")
)

// Options are the parts of a booted server that a Client needs.
type Options struct {
	Runtime env.Runtime
	Feed    *feed.Feed
	Peers   *peers.Peers
	// CacheBytes bounds the cache of blobs. Zero is none.
	CacheBytes uint64
}

// Client is safe for concurrent use.
type Client struct {
	Options
	cache   *cache
	reader  reader.Reader
	room    roomWatch
	window  *turns.Queue
	choices atomic.Pointer[choices]
	// usualWait is a moving average of the nanoseconds until a blob is durable. One slow holder does not move it.
	usualWait atomic.Int64
	examining atomic.Bool
	heldUp    atomic.Int32 // uploads that are waiting for a blob to become durable

	mu sync.Mutex
	// eras counts the uploads of several blobs that are under way, by the era in which they began.
	eras map[record.Era]int
}

// NewClient returns a Client.
func NewClient(o Options) *Client {
	return &Client{
		Options: o, reader: reader.Reader{Runtime: o.Runtime}, cache: newCache(o.CacheBytes), window: newWindow(o.Runtime),
		eras: map[record.Era]int{},
	}
}

// OldestEra returns the era that the controller should keep open for this server's uploads, or zero.
func (c *Client) OldestEra() (oldest record.Era) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for era := range c.eras {
		if oldest == 0 || era < oldest {
			oldest = era
		}
	}
	return oldest
}

// keepEraOpen asks for the present era to stay open until the function that it returns is called.
func (c *Client) keepEraOpen() (done func()) {
	era := c.Feed.Current().Era()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.eras[era]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.eras[era]--
		if c.eras[era] == 0 {
			delete(c.eras, era)
		}
	}
}
