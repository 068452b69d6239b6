package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway/direct"
	"baton.example/baton/internal/proto/mux"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

const (
	// askAgainAfter is how long a server that has refused to share a connection is left alone. It may be upgraded meanwhile.
	askAgainAfter = 5 * time.Second
	// A server gets a second connection once crowdBytes are on their way on its first, since no answer can pass those.
	sharedPerServer = 2
	crowdBytes      = 512 << 10
)

// Shared carries reads and reservations over one or two connections to each server (rule G1). It leaves all else to a
// Transport, and so too every call to a server that refuses.
//
// A call whose shared connection ends before its answer begins is sent again on one of its own, which harms no read or
// reservation. Otherwise a revocation, which ends the connections to all servers at once, would fail it at each in turn.
type Shared struct {
	own                  *Transport
	accessKey, secretKey string
	// Each read that waits for a server has a loan of memory. If pushes shared that, they would stop just when the servers are busiest.
	memory, pushMemory *mux.Memory
	holders            *direct.Holders
	// direct counts the bytes that passes have brought, and repeats the downloads whose first pass brought none.
	// early counts those that an early pass has served.
	direct, repeats, early atomic.Int64
	// pushed counts the uploads whose blobs were pushed, and wasted those of them whose server has sent some all the same.
	pushed, wasted atomic.Int64
	pushTrust      direct.Trust

	mu      sync.Mutex
	servers map[lead]*sharedServer
	// open has every connection until it closes, also the retired ones. checker is pending while there are servers or those.
	open    []sharedConnection
	checker *time.Timer
	checked time.Time
}

// lead is a server, and a use of connections to it. Pushes have their own, or reads and reservations would wait behind them.
type lead struct {
	scheme, host string
	pushes       bool
}

func forCalls(to *url.URL) lead { return lead{scheme: to.Scheme, host: to.Host} }

type sharedConnection struct {
	*mux.Client
	lead
}

// sharedServer is guarded by its Shared.
type sharedServer struct {
	cluster     string // that its connections have been made for, or "" if the client knew none yet
	connections []*mux.Client
	dial        *sharedDial // nil unless one is under way
	refused     time.Time
}

type sharedDial struct {
	done chan struct{}
	err  error // set before that is closed, if the server could not be reached
}

// NewShared takes a gateway's key, and how many bytes may come ahead of their readers. Pushes may hold half as many besides.
func NewShared(own *Transport, accessKey, secretKey string, memory int64) *Shared {
	buffers := buffer.NewPool(memory / 4)
	return &Shared{
		own: own, accessKey: accessKey, secretKey: secretKey,
		memory: mux.NewMemory(memory, buffers), holders: direct.New(env.RealWith(0, buffers)), servers: map[lead]*sharedServer{},
		pushMemory: mux.NewMemory(memory, buffers), pushTrust: direct.Trust{Cost: wasteCost, Failures: mostWasted},
	}
}

// RoundTrip implements http.RoundTripper.
func (s *Shared) RoundTrip(r *http.Request) (*http.Response, error) {
	// The client asks for a close to learn where a name leads now.
	if r.Header.Get("Connection") == "close" || client.NeedsOwnConnection(r) || !mux.Carries(r) {
		return s.upload(r)
	}
	connection, err := s.connect(r.Context(), r.URL, r.Header.Get(extension.ClusterHeader))
	if err != nil {
		return nil, err
	}
	if connection != nil {
		response, err := s.download(connection, r)
		if !errors.Is(err, mux.ErrNotCarried) {
			return response, err
		}
	}
	return s.own.RoundTrip(r)
}

// connect returns nil if the server has refused. All the calls that find no connection wait for one dial.
func (s *Shared) connect(ctx context.Context, to *url.URL, cluster string) (*mux.Client, error) {
	connection, dial := s.pick(forCalls(to), cluster)
	if connection != nil || dial == nil {
		return connection, nil
	}
	select {
	case <-dial.done:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if dial.err != nil {
		return nil, dial.err
	}
	connection, _ = s.pick(forCalls(to), cluster)
	return connection, nil
}

// pick returns the first connection that is not crowded, or else the least crowded. It starts a dial if one is called for.
func (s *Shared) pick(to lead, cluster string) (best *mux.Client, _ *sharedDial) {
	s.mu.Lock()
	defer s.mu.Unlock()
	server := s.servers[to]
	if server == nil || server.cluster != cluster {
		server = s.startOver(to, cluster)
	}
	server.connections = slices.DeleteFunc(server.connections, (*mux.Client).Retired)
	for _, c := range server.connections {
		if c.Owed() < crowdBytes {
			return c, nil
		} else if best == nil || c.Owed() < best.Owed() {
			best = c
		}
	}
	if server.dial == nil && len(server.connections) < sharedPerServer && time.Since(server.refused) > askAgainAfter {
		server.dial = &sharedDial{done: make(chan struct{})}
		go s.add(server, to)
	}
	return best, server.dial
}

// startOver is for a new host, or one whose name may lead to another machine now that the client has changed clusters.
func (s *Shared) startOver(to lead, cluster string) *sharedServer {
	if old := s.servers[to]; old != nil {
		for _, c := range old.connections {
			c.Retire()
		}
	}
	s.servers[to] = &sharedServer{cluster: cluster}
	s.checkSoon()
	return s.servers[to]
}

func (s *Shared) add(server *sharedServer, use lead) {
	to := &url.URL{Scheme: use.scheme, Host: use.host}
	var connection *mux.Client
	l, err := s.own.dial(context.Background(), to, func() {}) // sharedPerServer bounds these, and not maxLinks
	if err == nil && l.upgrade(to, s.accessKey, s.secretKey, server.cluster) {
		connection = mux.NewClient(l.conn, s.memoryFor(use))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if connection != nil {
		server.connections, s.open = append(server.connections, connection), append(s.open, sharedConnection{connection, use})
		s.checkSoon()
	} else if err == nil || len(server.connections) > 0 { // with no connection, each call should learn that the server is down
		server.refused = time.Now()
	}
	server.dial.err = err
	close(server.dial.done)
	server.dial = nil
}

func (s *Shared) memoryFor(use lead) *mux.Memory {
	if use.pushes {
		return s.pushMemory
	}
	return s.memory
}

func (s *Shared) checkSoon() {
	if s.checker == nil {
		s.checker = time.AfterFunc(mux.CheckEvery, s.check)
	}
}

// check serves all connections by one timer, since a gateway may have thousands.
// They count their timeouts in checks, so the grace spaces those out.
func (s *Shared) check() {
	s.mu.Lock()
	s.open = slices.DeleteFunc(s.open, sharedConnection.Closed)
	var open []sharedConnection
	if time.Since(s.checked) >= s.own.Grace()/2 {
		open, s.checked = slices.Clone(s.open), time.Now()
	}
	s.mu.Unlock()
	for _, c := range open {
		c.Check()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for to, server := range s.servers {
		server.connections = slices.DeleteFunc(server.connections, (*mux.Client).Retired)
		if len(server.connections) == 0 && server.dial == nil && time.Since(server.refused) > askAgainAfter {
			delete(s.servers, to)
		}
	}
	if len(s.servers) == 0 && len(s.open) == 0 {
		s.checker = nil
	} else {
		s.checker.Reset(mux.CheckEvery)
	}
}

// Connections returns how many shared connections are open for calls.
func (s *Shared) Connections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(s.open), func(c sharedConnection) bool { return c.pushes || c.Closed() }))
}
