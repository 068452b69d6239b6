package arrival

import (
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lookEvery is how long ago a socket must have been seen empty for a write to look at it. So quick calls cost no look.
const lookEvery = lull / 2

// Track is the ConnState of a server whose connections are from a Listener.
func Track(conn net.Conn, state http.ConnState) {
	c := dated(conn)
	switch {
	case c == nil:
	case state == http.StateActive:
		c.pipeline.beginRequest()
	case state == http.StateIdle:
		c.pipeline.endRequest()
	}
}

// pipeline corrects a connection's dates if its client sends a request before the last one has been answered.
// That request waits either in the socket or in the buffers of net/http and TLS, while later bytes come.
// If it is in the socket, it dates from when that was last empty. If it is in a buffer, it dates from the request before it.
type pipeline struct {
	mu    sync.Mutex
	empty time.Time // no byte that is in the socket came before
	// ahead is set while the socket may have bytes that came before the last write had ended.
	ahead, writing bool
	wrote          bool // since the last read
	serving        bool // from a request's header to the end of its answer
	// read is the date of the bytes that were last read, and header that of the last request's header.
	read, header time.Time
}

func (p *pipeline) sawEmpty(at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.empty = at
}

// noteRead takes the date that a read has found for its bytes, and whether it has had to wait for them.
func (p *pipeline) noteRead(came time.Time, waited bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if waited || p.empty.IsZero() {
		p.empty, p.ahead = later(p.empty, came), p.writing
	} else if p.ahead {
		came = earlier(came, p.empty)
	}
	p.read, p.wrote = came, false
}

func (p *pipeline) beginWrite(socket syscall.RawConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writing, p.wrote = true, true
	now := time.Now()
	if !p.ahead && now.Sub(p.empty) < lookEvery {
		return
	}
	_ = socket.Control(func(fd uintptr) { p.ahead = isReady(fd, unix.POLLIN) }) // a closed socket is read no more
	if !p.ahead {
		p.empty = now
	}
}

func (p *pipeline) endWrite() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writing = false
}

func (p *pipeline) beginRequest() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.header, p.serving = p.read, true
}

// endRequest takes back the dates of what was read ahead. A next request that needs no further read came before this
// one's answer, unless it has been read since.
func (p *pipeline) endRequest() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serving = false
	if p.wrote {
		p.read = p.header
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
