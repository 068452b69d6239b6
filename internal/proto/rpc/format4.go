package rpc

import (
	"crypto/tls"
	"sync"

	"baton.example/baton/internal/sys/cork"
)

// This file carries frames inside TLS, for peers of format 4. It can go when format.OldestPeer is 5.

// tlsStream is a link's TLS connection.
type tlsStream struct {
	*tls.Conn
	socket *tlsSocket
}

// write sends some frames, and the payload of the last one, in few system calls.
func (s *tlsStream) write(frames, payload []byte) error {
	s.socket.Cork()
	for _, b := range [...][]byte{frames, payload} {
		if _, err := s.Write(b); err != nil {
			return err
		}
	}
	return s.socket.Uncork()
}

// tlsBuffers are lent to connections only while bytes are moving, since a server can have thousands of idle ones.
type tlsBuffers struct {
	reading sync.Pool // of *[transferBytes]byte
	writing *cork.Buffers
}

func newTLSBuffers() *tlsBuffers {
	return &tlsBuffers{
		reading: sync.Pool{New: func() any { return new([transferBytes]byte) }},
		writing: cork.NewBuffers(transferBytes),
	}
}

// tlsSocket lies under TLS, which alone would make a system call for every 16 KiB.
type tlsSocket struct {
	*cork.Conn
	buffers *tlsBuffers // nil during the handshake, which needs none

	// Only the reading goroutine uses these.
	flowing bool // the last read filled its buffer, so more is waiting
	ahead   *[transferBytes]byte
	unread  []byte // the rest of ahead
}

func (s *tlsSocket) Read(b []byte) (int, error) {
	if s.ahead == nil {
		if !s.flowing || s.buffers == nil {
			return s.receive(b)
		}
		ahead := s.buffers.reading.Get().(*[transferBytes]byte)
		n, err := s.receive(ahead[:])
		if err != nil {
			return 0, err
		}
		s.ahead, s.unread = ahead, ahead[:n]
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		s.buffers.reading.Put(s.ahead)
		s.ahead, s.unread = nil, nil
	}
	return n, nil
}

func (s *tlsSocket) receive(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.flowing = n == len(b)
	return n, err
}
