package rpc

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/sys/inject"
)

const (
	magic            = "baton"
	handshakeTimeout = 5 * time.Second
	// Silence is counted in ticks and not in elapsed time, so that a process which was paused does not take its peers for dead.
	tick = 200 * time.Millisecond
)

// hello is what each end sends first. Its layout is the same in every format.
func hello(speaks format.Range) []byte {
	b := binary.BigEndian.AppendUint32([]byte(magic), uint32(speaks.Oldest))
	return binary.BigEndian.AppendUint32(b, uint32(speaks.Newest))
}

// link is one connection. It ends by closing its socket: closing the TLS stream can block.
type link struct {
	socket *socket
	stream *tls.Conn
}

func newLink(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, pool *bufferPool) *link {
	s := &socket{Conn: pool.sealed.Wrap(inject.Conn(conn)), pool: pool}
	return &link{socket: s, stream: side(s, config)}
}

func (l *link) close() { _ = l.socket.Close() }

// greet authenticates the peer and checks that they have a format in common.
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
	greeting := hello(format.Spoken())
	if _, err := l.stream.Write(greeting); err != nil {
		return err
	}
	if _, err := io.ReadFull(l.stream, greeting); err != nil {
		return err
	}
	rest, ok := bytes.CutPrefix(greeting, []byte(magic))
	if !ok {
		return errors.New("it is not the peer port of a Baton process")
	}
	theirs := format.Range{Oldest: format.Level(binary.BigEndian.Uint32(rest)), Newest: format.Level(binary.BigEndian.Uint32(rest[4:]))}
	if err := format.CheckPeer(theirs); err != nil {
		return err
	}
	return l.socket.SetDeadline(time.Time{})
}

// everyTick calls f at each tick, until stop is closed. A process's clients and servers tick together, so that it wakes once.
func everyTick(stop <-chan struct{}, f func()) {
	time.Sleep(time.Until(time.Now().Truncate(tick).Add(tick)))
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
