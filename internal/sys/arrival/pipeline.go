package arrival

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lookEvery is how long ago a socket must have been seen empty for a write to look at it. So quick calls cost no look.
const lookEvery = lull / 2

// httpBuffer is how many bytes of later requests net/http may have in its buffer.
const httpBuffer = 4 << 10

// Track is the ConnState of a server whose connections are from a Listener.
func Track(conn net.Conn, state http.ConnState) {
	c := dated(conn)
	switch {
	case c == nil:
	case state == http.StateActive:
		_, secure := conn.(*tls.Conn)
		c.pipeline.beginRequest(secure)
	case state == http.StateIdle:
		c.pipeline.endRequest()
	}
}

// CountHeader must be given each request, once and unchanged. Without it a pipelined write counts as older than it is.
func CountHeader(conn net.Conn, r *http.Request) {
	c := dated(conn)
	if c == nil {
		return
	}
	atLeast := len(r.RequestURI)
	for _, values := range r.Header {
		for _, value := range values {
			atLeast += len(value)
		}
	}
	c.pipeline.mu.Lock()
	defer c.pipeline.mu.Unlock()
	c.pipeline.requests.read += uint64(atLeast)
}

// pipeline corrects a connection's dates if its client sends a request before the last one has been answered.
// That request waits either in the socket or in the buffers of net/http and TLS, while later bytes come.
// If it is in the socket, it dates from the last look that found none of it there.
// If it is in a buffer, it dates from the end of the request before it.
type pipeline struct {
	mu    sync.Mutex
	empty time.Time // no byte that is in the socket came before
	// socket counts the bytes on the wire, and requests no more than those that have been served.
	socket, requests marks
	// ahead is set while the socket may have bytes that came before the last write had ended.
	ahead, writing bool
	// readAhead is set if the last read may be from after the bytes that net/http has in its buffer.
	readAhead bool
	secure    bool
	serving   bool // from a request's header to the end of its answer
	// read is the date of the bytes that were last read, header that of the last request's header,
	// and taken that of the last bytes which are known to be that request's.
	read, header, taken time.Time
}

func (p *pipeline) sawEmpty(at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.empty = at
}

// noteRead takes the date that a read has found for its bytes, and whether it has had to wait for them.
func (p *pipeline) noteRead(fd uintptr, came time.Time, waited bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.empty = later(p.empty, p.socket.passed())
	if waited || p.empty.IsZero() {
		p.empty, p.ahead = later(p.empty, came), p.writing
	} else if p.ahead {
		came = earlier(came, p.empty)
	}
	// While net/http answers, it reads one byte of what follows. Under TLS that takes in a whole record, which may be
	// all of the next request of a client that has waited for its answer. Such a client has acknowledged the answer.
	p.read, p.readAhead = came, p.readAhead && p.serving && (!p.secure || owesBytes(fd))
}

// countRead follows each read.
func (p *pipeline) countRead(n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.socket.read += uint64(max(n, 0))
}

// noteBody follows a read of the present request's body.
func (p *pipeline) noteBody(n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken = p.read
	p.requests.read += uint64(n)
}

func (p *pipeline) beginWrite(socket syscall.RawConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writing, p.readAhead = true, true
	now := time.Now()
	if !p.ahead && now.Sub(p.empty) < lookEvery {
		return
	}
	_ = socket.Control(func(fd uintptr) { // a closed socket is read no more
		if p.ahead = isReady(fd, unix.POLLIN); p.ahead {
			p.socket.look(fd, now)
		}
	})
	if !p.ahead {
		p.empty = now
	}
}

func (p *pipeline) endWrite() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writing = false
}

func (p *pipeline) beginRequest(secure bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.read = later(p.read, p.requests.passed())
	p.header, p.taken, p.serving, p.secure = p.read, p.read, true, secure
}

// endRequest takes back the dates of what was read ahead. A next request that needs no further read came before this
// one's answer, unless it has been read since. The later date holds again beyond what net/http can have had in its buffer.
func (p *pipeline) endRequest() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serving = false
	if p.readAhead && p.read.After(p.taken) {
		p.requests.add(mark{p.read, p.requests.read + httpBuffer})
		p.read = p.taken
	}
}

// date is no later than the bytes that were last read came.
func (p *pipeline) date() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.read
}

// dateOfHeader is date for the present request, whatever has been read since.
func (p *pipeline) dateOfHeader() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.serving {
		return p.header
	}
	return p.read
}
