package rpc

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/wire"
)

const (
	magic            = "baton"
	handshakeTimeout = 5 * time.Second
	// Liveness is counted in ticks and not in elapsed time, so a process that was paused does not blame its peers.
	tick = 200 * time.Millisecond
)

// socket lies under TLS. It gathers records into few writes, and notes whether bytes are moving.
type socket struct {
	net.Conn
	didRead, didWrite atomic.Bool // cleared at each tick

	mu     sync.Mutex // TLS also writes alerts, from the reading goroutine
	corked *bufio.Writer
}

func (s *socket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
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

// cork sends writes through buffer until uncork.
func (s *socket) cork(buffer *bufio.Writer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	buffer.Reset(s.Conn)
	s.corked = buffer
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	buffer := s.corked
	s.corked = nil
	return buffer.Flush()
}

// link is one connection. It ends by closing its socket: closing the TLS stream can block.
type link struct {
	socket *socket
	stream *tls.Conn
}

func newLink(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *link {
	s := &socket{Conn: conn}
	return &link{socket: s, stream: side(s, config)}
}

func (l *link) close() { _ = l.socket.Close() }

// greet authenticates the peer and checks that it speaks this protocol.
func (l *link) greet() error {
	if err := l.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if err := l.stream.Handshake(); err != nil {
		if _, foreign := errors.AsType[*tls.CertificateVerificationError](err); foreign {
			return errors.New("it belongs to a cluster with another secret")
		}
		return fmt.Errorf("TLS handshake: %w", err)
	}
	hello := binary.BigEndian.AppendUint32([]byte(magic), wire.Protocol)
	if _, err := l.stream.Write(hello); err != nil {
		return err
	}
	if _, err := io.ReadFull(l.stream, hello); err != nil {
		return err
	}
	if string(hello[:len(magic)]) != magic {
		return errors.New("it is not the peer port of a Baton process")
	}
	if theirs := binary.BigEndian.Uint32(hello[len(magic):]); theirs != wire.Protocol {
		return fmt.Errorf("it speaks protocol %d, and this build speaks %d", theirs, wire.Protocol)
	}
	return l.socket.SetDeadline(time.Time{})
}

// everyTick calls f at each tick, until stop is closed.
func everyTick(stop <-chan struct{}, f func()) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
			f()
		}
	}
}
