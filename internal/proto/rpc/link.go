package rpc

import (
	"crypto/tls"
	"net"

	"baton.example/baton/internal/sys/inject"
	"baton.example/baton/internal/sys/nonblock"
)

// link is one connection. It ends by closing its socket: closing the TLS stream can block.
type link struct {
	endpoint *endpoint
	conn     *net.TCPConn
	socket   *socket
	// The handshake sets these.
	stream *tls.Conn
	frames frameReader
}

func newLink(conn *net.TCPConn, e *endpoint) *link {
	s := &socket{Conn: e.buffers.sealed.Wrap(inject.Conn(nonblock.Wrap(conn))), pool: e.buffers}
	return &link{endpoint: e, conn: conn, socket: s}
}

func (l *link) close() { _ = l.conn.Close() }
