package rpc

import (
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/sys/cork"
)

// transferBytes is the most that one system call reads or writes. TLS alone would make one for every 16 KiB.
const transferBytes = 256 << 10

// socket lies under TLS. It moves many records in one system call, and notes whether bytes are moving.
// It borrows its buffers only while they are, since a server can have thousands of idle connections.
type socket struct {
	*cork.Conn
	pool              *bufferPool
	didRead, didWrite atomic.Bool // cleared at each tick

	// Only the reading goroutine uses these.
	onRead  func() // may be nil
	flowing bool   // the last read filled its buffer, so more is waiting
	ahead   *[transferBytes]byte
	unread  []byte // the rest of ahead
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
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		s.pool.reading.put(s.ahead)
		s.ahead, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) receive(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.flowing = n == len(b)
	s.didRead.Store(true)
	if s.onRead != nil {
		s.onRead()
	}
	return n, err
}

func (s *socket) Write(b []byte) (int, error) {
	n, err := s.Conn.Write(b)
	s.didWrite.Store(true)
	return n, err
}

// bufferPool is shared by the connections of one Client or Server.
type bufferPool struct {
	reading pool[[transferBytes]byte]
	sealed  *cork.Buffers
	plain   pool[encoder]
}

func newBufferPool() *bufferPool { return &bufferPool{sealed: cork.NewBuffers(transferBytes)} }

type pool[T any] struct{ free sync.Pool }

func (p *pool[T]) get(create func() *T) *T {
	if v, ok := p.free.Get().(*T); ok {
		return v
	}
	return create()
}

func (p *pool[T]) put(v *T) { p.free.Put(v) }
