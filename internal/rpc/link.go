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

	"baton.example/baton/internal/inject"
	"baton.example/baton/internal/wire"
)

const (
	magic            = "baton"
	handshakeTimeout = 5 * time.Second
	// Liveness is counted in ticks and not in elapsed time, so a process that was paused does not blame its peers.
	tick = 200 * time.Millisecond
)

// oldestProtocol is the oldest that this build speaks. For a rolling upgrade it must reach back to the build before.
// Request and Reply are maps whose unknown fields are skipped, so a new field there needs only a safe zero value.
// The types marked msgp:tuple cannot change without a new protocol.
const oldestProtocol = max(1, wire.Protocol-1)

// protocols is a range of wire.Protocol. Two builds can talk if their ranges meet.
type protocols struct{ oldest, newest uint32 }

func (p protocols) hello() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte(magic), p.oldest), p.newest)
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

// greet authenticates the peer and checks that they have a protocol in common.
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
	ours := protocols{oldestProtocol, wire.Protocol}
	hello := ours.hello()
	if _, err := l.stream.Write(hello); err != nil {
		return err
	}
	if _, err := io.ReadFull(l.stream, hello); err != nil {
		return err
	}
	rest, ok := bytes.CutPrefix(hello, []byte(magic))
	if !ok {
		return errors.New("it is not the peer port of a Baton process")
	}
	theirs := protocols{binary.BigEndian.Uint32(rest), binary.BigEndian.Uint32(rest[4:])}
	if theirs.newest < ours.oldest || ours.newest < theirs.oldest {
		return fmt.Errorf("it speaks protocols %d to %d, and this build %d to %d: upgrade the older one through the builds in between",
			theirs.oldest, theirs.newest, ours.oldest, ours.newest)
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
