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

	mu      sync.Mutex
	reading bool // a header
	left    int  // what may be read before the next step
	steps   int
	timer   *time.Timer // set while there are steps
}

// set begins or ends a header, and gives back what the last one took.
func (m *meter) set(reading bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reading, m.left = reading, freeHeader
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
	if m.reading && m.left == 0 {
		m.takeStep()
	}
	if m.reading && m.left > 0 {
		return min(size, m.left)
	}
	return size
}

// takeStep waits without the lock. It takes nothing if the connection is closed, so that the read fails.
func (m *meter) takeStep() {
	m.mu.Unlock()
	select {
	case m.store <- struct{}{}:
	case <-m.closed:
		m.mu.Lock()
		return
	}
	m.mu.Lock()
	if !m.reading {
		<-m.store
		return
	}
	m.steps, m.left = m.steps+1, headerStep
	if m.timer == nil {
		m.timer = time.AfterFunc(slowHeader, m.yieldIfNeeded)
	}
}

// Count implements nonblock.Meter.
func (m *meter) Count(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.reading {
		m.left = max(m.left-n, 0)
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
