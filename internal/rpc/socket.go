package rpc

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
)

// transferBytes is the most that one system call reads or writes. TLS alone would make one for every 16 KiB.
const transferBytes = 256 << 10

// socket lies under TLS. It moves many records in one system call, and notes whether bytes are moving.
// It borrows its buffers only while they are, since a server can have thousands of idle connections.
type socket struct {
	net.Conn
	pool              *bufferPool
	didRead, didWrite atomic.Bool // cleared at each tick

	// Only the reading goroutine uses these.
	flowing bool // the last read filled its buffer, so more is waiting
	ahead   *[transferBytes]byte
	unread  []byte // the rest of ahead

	mu     sync.Mutex // TLS also writes alerts, from the reading goroutine
	corked *bufio.Writer
}

func (s *socket) Read(b []byte) (int, error) {
	if s.ahead == nil {
		if !s.flowing {
			return s.receive(b)
		}
		ahead := s.pool.reading.get(func() *[transferBytes]byte { return new([transferBytes]byte) })
		n, err := s.receive(ahead[:])
		if err != nil {
			return 0, err
		}
		s.ahead, s.unread = ahead, ahead[:n]
	}
	n := copy(b, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		s.pool.reading.put(s.ahead)
		s.ahead, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) receive(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.flowing = n == len(b)
	s.didRead.Store(true)
	return n, err
}

func (s *socket) Write(b []byte) (n int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked != nil {
		n, err = s.corked.Write(b)
	} else {
		n, err = s.Conn.Write(b)
	}
	s.didWrite.Store(true)
	return n, err
}

// cork gathers writes until uncork.
func (s *socket) cork() {
	buffer := s.pool.sealed.get(func() *bufio.Writer { return bufio.NewWriterSize(nil, transferBytes) })
	buffer.Reset(s.Conn)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = buffer
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.corked.Flush()
	s.pool.sealed.put(s.corked)
	s.corked = nil
	return err
}

// bufferPool is shared by the connections of one Client or Server.
type bufferPool struct {
	reading pool[[transferBytes]byte]
	sealed  pool[bufio.Writer]
	plain   pool[encoder]
}

type pool[T any] struct{ free sync.Pool }

func (p *pool[T]) get(create func() *T) *T {
	if v, ok := p.free.Get().(*T); ok {
		return v
	}
	return create()
}

func (p *pool[T]) put(v *T) { p.free.Put(v) }
