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
	"baton.example/baton/internal/sys/cores"
)

const magic = "baton"

// hello is what each end sends first. Its layout is the same in every format.
func hello(speaks format.Range) []byte {
	b := binary.BigEndian.AppendUint32([]byte(magic), uint32(speaks.Oldest))
	return binary.BigEndian.AppendUint32(b, uint32(speaks.Newest))
}

func checkHello(greeting []byte) error {
	rest, ok := bytes.CutPrefix(greeting, []byte(magic))
	if !ok {
		return errors.New("it is not the peer port of a Baton process")
	}
	oldest, newest := binary.BigEndian.Uint32(rest), binary.BigEndian.Uint32(rest[4:])
	return format.CheckPeer(format.Range{Oldest: format.Level(oldest), Newest: format.Level(newest)})
}

// handshakeError is the failure of a connection that the peer's machine had accepted.
type handshakeError struct{ error }

func (e handshakeError) Unwrap() error { return e.error }

// side is an end of a connection.
type side bool

const clientSide, serverSide side = false, true

// greet authenticates the peer, checks that they have a format in common, and readies the link for frames.
// It has no deadline: the ticks end it.
func (l *link) greet(as side) error {
	// No frame can probe the peer's machine yet, so the kernel does.
	l.keepAlive(time.Second)
	defer l.keepAlive(time.Minute)

	if err := l.authenticate(as); err != nil {
		return err
	}
	if err := exchangeHellos(l.stream); err != nil {
		return err
	}
	l.frames.from, l.frames.pool = l.stream, l.endpoint.limits.Pool
	l.underTLS.readBuffers = &l.endpoint.readBuffers
	return nil
}

func (l *link) authenticate(as side) error {
	paced := &pacedConn{Conn: l, turns: l.endpoint.handshakes}
	defer paced.stop()
	l.underTLS.Conn = paced
	begin := tls.Client
	if as == serverSide {
		begin = tls.Server
	}
	l.stream = begin(&l.underTLS, l.endpoint.config)
	err := l.stream.Handshake()
	if _, foreign := errors.AsType[*tls.CertificateVerificationError](err); foreign {
		return errors.New("it belongs to a cluster with another secret")
	} else if err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	return nil
}

func exchangeHellos(stream io.ReadWriter) error {
	ours := hello(format.Spoken())
	if _, err := stream.Write(ours); err != nil {
		return err
	}
	theirs := make([]byte, len(ours))
	if _, err := io.ReadFull(stream, theirs); err != nil {
		return err
	}
	return checkHello(theirs)
}

func (l *link) keepAlive(every time.Duration) {
	// It fails only on a closed socket, and then the next read does.
	_ = l.tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: every, Interval: every, Count: 3})
}

// turnstile bounds how many handshakes compute at once, so that a wave of them leaves most cores to the calls.
type turnstile chan struct{}

func newTurnstile() turnstile { return make(turnstile, max(1, cores.Count()/4)) }

// pacedConn takes a turn when a handshake has read something to work on, and gives it back when the work is done.
// A handshake that waits for the network has no turn, so dead peers and strangers hold up nobody.
type pacedConn struct {
	net.Conn
	turns   turnstile // nil once the handshake is over
	hasTurn bool
}

func (c *pacedConn) Read(b []byte) (int, error) {
	c.giveBack()
	n, err := c.Conn.Read(b)
	if err == nil && c.turns != nil {
		c.turns <- struct{}{}
		c.hasTurn = true
	}
	return n, err
}

func (c *pacedConn) Write(b []byte) (int, error) {
	c.giveBack()
	return c.Conn.Write(b)
}

func (c *pacedConn) giveBack() {
	if c.hasTurn {
		<-c.turns
		c.hasTurn = false
	}
}

func (c *pacedConn) stop() {
	c.giveBack()
	c.turns = nil
}
