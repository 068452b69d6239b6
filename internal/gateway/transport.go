package gateway

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/congestion"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/cork"
	"baton.example/baton/internal/sys/nonblock"
)

const (
	handshakeWait = 5 * time.Second
	// A link is closed after one to two idleLinkFor without a request. Servers keep theirs for longer.
	idleLinkFor  = 30 * time.Second
	maxIdleLinks = 1024 // to each server
	// maxLinks bounds the descriptors for all servers together. It has room for each client of a full gateway, and for second attempts.
	maxLinks = 10240
	// maxDials is how many links to one server may be under way. A burst of calls then shares the links that come free meanwhile.
	maxDials = 16
	// sendBytes is how much of a body goes to a server in one write. corkBytes also takes its framing.
	sendBytes = 64 << 10
	corkBytes = sendBytes + 2<<10
)

// Transport carries a gateway's attempts to the servers, over HTTP/1.1.
//
// http.Transport hands each request to two more goroutines and back, and waking their threads cost more than copying
// a file's bytes. This one works in its caller's goroutine. It never sends a request twice.
type Transport struct {
	// Grace is that of the client which uses the transport. Set it before the first request.
	Grace func() time.Duration

	tls     *tls.Config
	corks   *cork.Buffers
	buffers *buffer.Pool

	// open has an element for each link, from before it is dialled.
	open chan struct{}

	mu    sync.Mutex
	dials map[string]chan struct{} // by host, with an element for each that is under way
	idle  map[string][]*link       // by host, with the latest last
	// sweep is pending while any link is idle.
	sweep *time.Timer
}

// NewTransport returns a transport that trusts what a config does. That may be nil.
func NewTransport(trust *tls.Config) *Transport {
	return &Transport{
		Grace: func() time.Duration { return 0 },
		tls:   cmp.Or(trust, new(tls.Config)), idle: map[string][]*link{},
		open: make(chan struct{}, maxLinks), dials: map[string]chan struct{}{},
		corks: cork.NewBuffers(corkBytes), buffers: buffer.NewPool(64 * sendBytes),
	}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := context.Cause(r.Context()); err != nil {
		return nil, err
	}
	l := t.takeUsable(r.URL.Host)
	if l == nil {
		var err error
		if l, err = t.awaitLink(r.Context(), r.URL); err != nil {
			return nil, err
		}
	}
	return l.exchange(r)
}

// awaitLink dials in its turn, unless a link has come free by then.
func (t *Transport) awaitLink(ctx context.Context, to *url.URL) (*link, error) {
	patience, cancel := context.WithTimeout(ctx, t.dialer().Timeout)
	defer cancel()
	dials := t.dialsTo(to.Host)
	if err := acquire(patience, dials); err != nil {
		return nil, err
	}
	defer func() { <-dials }()
	if l := t.takeUsable(to.Host); l != nil {
		return l, nil
	}
	t.makeRoom()
	if err := acquire(patience, t.open); err != nil {
		return nil, err
	}
	return t.dial(ctx, to, sync.OnceFunc(func() { <-t.open }))
}

func (t *Transport) dialer() *net.Dialer {
	d := client.Dialer()
	d.Timeout += t.Grace()
	return d
}

// acquire fails as a dial does, which tells the client that nothing has been sent.
func acquire(ctx context.Context, semaphore chan<- struct{}) error {
	select {
	case semaphore <- struct{}{}:
		return nil
	case <-ctx.Done():
		return &net.OpError{Op: "dial", Net: "tcp", Err: context.Cause(ctx)}
	}
}

func (t *Transport) dialsTo(host string) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.dials[host] == nil {
		t.dials[host] = make(chan struct{}, maxDials)
	}
	return t.dials[host]
}

func (t *Transport) full() bool { return len(t.open) == cap(t.open) }

// makeRoom closes some server's oldest idle link, if there may be no more links.
func (t *Transport) makeRoom() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for host, links := range t.idle {
		if !t.full() {
			return
		}
		if len(links) > 0 {
			links[0].close()
			t.idle[host] = slices.Delete(links, 0, 1)
		}
	}
}

// dial calls release if it fails, and otherwise leaves that to the link.
func (t *Transport) dial(ctx context.Context, to *url.URL, release func()) (*link, error) {
	address := net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme))
	socket, err := congestion.Dial(t.dialer())(ctx, "tcp", address)
	if err != nil {
		release()
		return nil, err
	}
	corked := t.corks.Wrap(nonblock.Wrap(socket))
	l := &link{transport: t, host: to.Host, socket: corked, conn: corked, release: release}
	if to.Scheme == "https" {
		config := t.tls.Clone()
		config.ServerName = to.Hostname()
		secure := tls.Client(corked, config)
		ctx, cancel := context.WithTimeout(ctx, handshakeWait)
		defer cancel()
		if err := secure.HandshakeContext(ctx); err != nil {
			l.close()
			return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: socket.RemoteAddr(), Err: err} // nothing has been sent
		}
		l.conn = secure
	}
	l.reader = bufio.NewReader(l.conn)
	return l, nil
}

func (t *Transport) takeUsable(host string) *link {
	l := t.take(host)
	for ; l != nil && !l.usable(); l = t.take(host) {
		l.close()
	}
	return l
}

// take returns the link to a host that was used last, or nil.
func (t *Transport) take(host string) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	links := t.idle[host]
	if len(links) == 0 {
		return nil
	}
	last := links[len(links)-1]
	t.idle[host] = slices.Delete(links, len(links)-1, len(links))
	return last
}

func (t *Transport) putBack(l *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.idle[l.host]) == maxIdleLinks || t.full() { // a dial may be waiting for room
		l.close()
		return
	}
	l.idleSince, t.idle[l.host] = time.Now(), append(t.idle[l.host], l)
	if t.sweep == nil {
		t.sweep = time.AfterFunc(idleLinkFor, t.closeOldLinks)
	}
}

func (t *Transport) closeOldLinks() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for host, links := range t.idle {
		old := 0
		for ; old < len(links) && time.Since(links[old].idleSince) >= idleLinkFor; old++ {
			links[old].close()
		}
		t.idle[host] = slices.Delete(links, 0, old)
		if old == len(links) {
			delete(t.idle, host)
		}
	}
	if len(t.idle) == 0 {
		t.sweep = nil
	} else {
		t.sweep.Reset(idleLinkFor)
	}
}
