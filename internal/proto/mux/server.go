package mux

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/cork"
	"baton.example/baton/internal/sys/workers"
)

const (
	// maxCalls is more than a server has connections, among which its calls are counted.
	maxCalls = 1 << 15
	// corkBytes takes a head and a small file.
	corkBytes = baseCredit
	// renewEvery spares most frames the cost of moving the connection's deadline.
	renewEvery = time.Second
)

// ErrUntrusted ends a connection whose gateway's key no longer holds.
var ErrUntrusted = errors.New("the gateway's key is no longer valid")

// Server is a process's end of all its shared connections.
type Server struct {
	workers *workers.Pool[*stream]
	corks   *cork.Buffers
	writers sync.Pool // of *bufio.Writer

	mu       sync.Mutex
	sessions map[*session]struct{}
	leaving  bool
	served   sync.WaitGroup // the sessions
}

// NewServer returns a server with no connections.
func NewServer() *Server {
	return &Server{
		workers: workers.New(maxCalls, (*stream).serve), corks: cork.NewBuffers(corkBytes),
		writers: sync.Pool{New: func() any { return bufio.NewWriter(nil) }}, sessions: map[*session]struct{}{},
	}
}

// Host is what a connection needs of the HTTP server on whose port it has come.
type Host struct {
	// Server lends its Handler and its ErrorLog.
	Server *http.Server
	// Trusted is asked before each frame is acted on.
	Trusted func() bool
	// Admit returns the context of a call whose answer goes to conn, and a function for its end. It may refuse the call.
	Admit func(ctx context.Context, conn net.Conn) (_ context.Context, done func(), ok bool)
	// Holder lends send the answer to a call, unless it refuses that.
	Holder func(ctx context.Context, call *wire.HolderCall, send func(*wire.Reply))
	Push   PushReceiver
}

// session is one connection.
type session struct {
	Host
	server *Server
	out    *outbox
	remote string
	tls    *tls.ConnectionState // or nil
	// leaving is set once the gateway has been told to go away.
	leaving atomic.Bool
	asked   atomic.Int64 // of the holder, in bytes

	mu      sync.Mutex
	streams map[callID]*stream
	last    callID
}

// Serve answers the calls of a connection whose handshake is over, until that ends. It is TCP, or TLS on a *cork.Conn.
func (s *Server) Serve(ctx context.Context, conn net.Conn, host Host) error {
	c := &session{Host: host, server: s, out: newOutbox(conn), remote: conn.RemoteAddr().String(), streams: map[callID]*stream{}}
	if secure, ok := conn.(*tls.Conn); ok {
		c.tls = new(secure.ConnectionState())
	}
	if !s.enter(c) {
		c.out.close()
		return nil
	}
	defer s.leave(c)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Before the handlers learn of it: a reset would fail a call that a broken connection lets the gateway send again.
	defer c.out.close()
	return c.read(ctx, bufio.NewReader(conn))
}

func (s *Server) enter(c *session) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.leaving {
		s.sessions[c] = struct{}{}
		s.served.Add(1)
	}
	return !s.leaving
}

func (s *Server) leave(c *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, c)
	s.served.Done()
}

// GoAway takes no more connections, and closes each of the others once it has no calls.
func (s *Server) GoAway() { s.stop((*session).goAway) }

// Close breaks every connection.
func (s *Server) Close() {
	s.stop(func(c *session) { c.out.close() })
	s.workers.Stop()
}

func (s *Server) stop(each func(*session)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaving = true
	for c := range s.sessions {
		each(c)
	}
}

// Shutdown is GoAway, and then waits for the connections to close. If ctx ends first, it breaks them and returns an error.
// A nil Server has none.
func (s *Server) Shutdown(ctx context.Context) error {
	if s == nil {
		return nil
	}
	s.GoAway()
	cutOff := context.AfterFunc(ctx, s.Close)
	s.served.Wait()
	if !cutOff() {
		return ctx.Err()
	}
	s.workers.Stop()
	return nil
}

func (c *session) goAway() {
	if c.leaving.CompareAndSwap(false, true) {
		c.out.post(header{kind: kindGoAway})
		c.forget(0)
	}
}

// forget drops a call whose handler has returned.
func (c *session) forget(id callID) {
	c.mu.Lock()
	delete(c.streams, id)
	finished := c.leaving.Load() && len(c.streams) == 0
	c.mu.Unlock()
	if finished {
		time.AfterFunc(CheckEvery, c.closeIfUnused)
	}
}

// closeIfUnused is for a gateway that is paused. Any other has closed the connection itself by now, with no call lost.
func (c *session) closeIfUnused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case len(c.streams) > 0:
	case c.out.blocked.Load(): // with the end of an answer
		time.AfterFunc(CheckEvery, c.closeIfUnused)
	default:
		c.out.close()
	}
}

// find returns nil for a call that has ended.
func (c *session) find(id callID) *stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.streams[id]
}

func (c *session) read(ctx context.Context, from *bufio.Reader) error {
	var renewed time.Time
	var begun []*stream
	for {
		// A server that has been paused reads on before it starts any work, and so sees which calls were given up meanwhile.
		if from.Buffered() < headerBytes {
			begun = c.start(begun)
		}
		if now := time.Now(); now.Sub(renewed) > renewEvery {
			renewed = now
			_ = c.out.conn.SetReadDeadline(now.Add(deadAfter)) // if this fails, so does the read
		}
		h, err := readHeader(from)
		if err != nil {
			return err
		}
		if from.Buffered() < int(h.length) {
			begun = c.start(begun)
		}
		if h.kind == kindPush {
			begun = c.start(begun)
			if err := c.readPush(h, from); err != nil {
				return err
			}
			continue
		}
		message := make([]byte, min(h.length, maxMessage))
		if _, err := io.ReadFull(from, message); err != nil {
			return err
		}
		if !c.Trusted() {
			return ErrUntrusted
		}
		c.out.awaitRoom(nil) // a gateway that takes no answers gets no more work done
		switch known := c.find(h.call); {
		case h.kind.beginsCall() && h.call > c.last:
			begun = append(begun, c.begin(ctx, h, message))
		case h.kind == kindPing:
			c.out.post(header{kind: kindPing})
		case h.kind != kindCredit && h.kind != kindReset && h.kind != kindReceipt:
			return h.malformed()
		case known == nil:
		case h.kind == kindCredit:
			known.credit.Add(int64(h.count))
			signal(known.granted)
		case h.kind == kindReceipt:
			if !known.receive(h) {
				return h.malformed()
			}
		default:
			known.ended.Store(true)
			known.cancel()
		}
	}
}

func (c *session) begin(ctx context.Context, h header, message []byte) *stream {
	s := &stream{Conn: c.out.conn, session: c, kind: h.kind, id: h.call, message: message, left: -1, granted: make(chan struct{}, 1)}
	if h.kind == kindDownload {
		s.receipts = make(chan bool, wire.PassesAhead)
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.credit.Store(baseCredit + int64(h.count))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last, c.streams[s.id] = s.id, s
	return s
}

// start runs the calls that are still wanted, and returns the emptied list.
func (c *session) start(begun []*stream) []*stream {
	for _, s := range begun {
		if s.ended.Load() || !c.server.workers.Start(s) {
			s.reset(refused)
			s.release()
		}
	}
	clear(begun)
	return begun[:0]
}
