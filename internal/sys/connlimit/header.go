package connlimit

import (
	"net"
	"sync"
	"syscall"
	"time"
)

// net/http parses a request's header before any handler can refuse it, and keeps 20 bytes for each byte of short lines.
// So each connection may read freeHeader bytes of one. The rest comes in steps, from a store that all connections share.
const (
	freeHeader  = 3 << 10
	headerStep  = 4 << 10
	headerSteps = 512
	// While the store is empty, a connection is closed once it has held some of it for slowHeader.
	slowHeader = 500 * time.Millisecond
)

// meter paces the reads of one connection while its request's header is unfinished. It is the connection's RawConn,
// since that is what the layers above it pass on.
type meter struct {
	syscall.RawConn
	socket net.Conn
	store  chan struct{} // has an element for each step that is taken
	closed chan struct{}
	seat   seat // for the header once it is parsed

	mu      sync.Mutex
	reading bool // a header
	left    int  // what has been paid for and not read. It is negative within a TLS record that is yet to be paid for.
	secure  bool
	record  tlsRecord
	steps   int
	timer   *time.Timer // set while there are steps
}

// set begins or ends a header, and gives back what the last one took.
func (m *meter) set(reading, secure bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reading, m.secure, m.left = reading, secure, freeHeader
	for ; m.steps > 0; m.steps-- {
		<-m.store
	}
	if m.timer != nil {
		m.timer.Stop()
		m.timer = nil
	}
}

// Allow implements nonblock.Meter.
func (m *meter) Allow(size int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.reading {
		allowed := m.left
		if m.secure {
			allowed = max(allowed, m.record.inert())
		}
		if allowed > 0 {
			return min(size, allowed)
		}
		if !m.takeStep() {
			break
		}
	}
	return size
}

// takeStep waits without the lock. It returns false if the header has ended, or if the connection is closed, so that the read fails.
func (m *meter) takeStep() bool {
	m.mu.Unlock()
	select {
	case m.store <- struct{}{}:
	case <-m.closed:
		m.mu.Lock()
		return false
	}
	m.mu.Lock()
	if !m.reading {
		<-m.store
		return false
	}
	m.steps, m.left = m.steps+1, m.left+headerStep
	if m.timer == nil {
		m.timer = time.AfterFunc(slowHeader, m.yieldIfNeeded)
	}
	return true
}

// Count implements nonblock.Meter.
func (m *meter) Count(read []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.reading {
		m.left -= len(read)
	}
	if m.secure {
		m.record.advance(read)
	}
}

func (m *meter) yieldIfNeeded() {
	m.mu.Lock()
	needed := m.timer != nil && len(m.store) == cap(m.store)
	if m.timer != nil && !needed {
		m.timer.Reset(evictEvery)
	}
	m.mu.Unlock()
	if needed {
		_ = m.socket.Close()
	}
}
