package rpc

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"baton.example/baton/internal/wire"
)

const (
	magic            = "baton"
	handshakeTimeout = 5 * time.Second
	// Liveness is counted in ticks and not in elapsed time, so a process that was paused does not blame its peers.
	tick = 200 * time.Millisecond
)

// link is one connection. It ends by closing its socket: closing the TLS stream can block.
type link struct {
	socket *socket
	stream *tls.Conn
}

func newLink(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, pool *bufferPool) *link {
	s := &socket{Conn: conn, pool: pool}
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
