package rpc

import (
	"errors"
	"net"
	"sync"
)

var errUnasked = errors.New("TLS wrote a record that carries no frame")

// tlsSocket lies under TLS, which alone would make a system call for every 16 KiB, and could not write without waiting.
type tlsSocket struct {
	net.Conn
	// readBuffers lends memory only while bytes are moving, since a server can have thousands of idle connections.
	// It is nil during the handshake, whose bytes pass straight through.
	readBuffers *sync.Pool // of *[transferBytes]byte

	// Only the reading goroutine uses these.
	flowing bool // the last read filled its buffer, so more is waiting
	ahead   *[transferBytes]byte
	unread  []byte // the rest of ahead

	// mu guards collector, since the reading goroutine writes too when TLS sends an alert.
	mu        sync.Mutex
	collector *writeBuffer
}

// collectIn says where the records go that TLS writes from now on. With nil they are refused, and TLS writes no more.
func (s *tlsSocket) collectIn(b *writeBuffer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collector = b
}

func (s *tlsSocket) Write(record []byte) (int, error) {
	if s.readBuffers == nil {
		return s.Conn.Write(record)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.collector == nil {
		return 0, errUnasked
	}
	s.collector.records = append(s.collector.records, record...)
	return len(record), nil
}

func (s *tlsSocket) Read(b []byte) (int, error) {
	if s.ahead == nil {
		if !s.flowing || s.readBuffers == nil {
			return s.receive(b)
		}
		ahead := s.readBuffers.Get().(*[transferBytes]byte)
		n, err := s.receive(ahead[:])
		if err != nil {
			return 0, err
		}
		s.ahead, s.unread = ahead, ahead[:n]
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		s.readBuffers.Put(s.ahead)
		s.ahead, s.unread = nil, nil
	}
	return n, nil
}

func (s *tlsSocket) receive(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.flowing = n == len(b)
	return n, err
}
