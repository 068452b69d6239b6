// Package cork gathers a connection's writes into few system calls. net/http would make two for any response over
// 4 KiB, and TLS one for every 16 KiB.
package cork

import (
	"cmp"
	"io"
	"net"
	"sync"
	"syscall"
)

// Buffers lends connections a buffer for as long as they are corked, since a server can have thousands of idle ones.
type Buffers struct{ free sync.Pool }

// NewBuffers returns buffers of one size.
func NewBuffers(size int) *Buffers {
	return &Buffers{sync.Pool{New: func() any { return &gatherer{copies: make([]byte, 0, size)} }}}
}

// Conn is a connection that can be corked. It belongs under TLS.
type Conn struct {
	net.Conn
	buffers *Buffers

	mu     sync.Mutex // TLS also writes alerts, from the reading goroutine
	corked *gatherer
}

// Wrap returns c, not corked.
func (b *Buffers) Wrap(c net.Conn) *Conn { return &Conn{Conn: c, buffers: b} }

func (c *Conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.corked != nil {
		return c.corked.write(b)
	}
	return c.Conn.Write(b)
}

// Cork gathers writes until Uncork, or until the buffer is full.
func (c *Conn) Cork() { c.CorkInto(c.Conn) }

// CorkInto is Cork with a writer of the caller's in front of the connection.
func (c *Conn) CorkInto(w io.Writer) {
	g := c.buffers.free.Get().(*gatherer)
	g.to, g.failure = w, nil
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = g
}

// WriteThrough writes parts to above, which is a layer that writes to the corked connection in turn.
// What that layer hands down unchanged is not copied, and leaves together with all else that has been gathered.
func (c *Conn) WriteThrough(above io.Writer, parts [][]byte) (written int64, err error) {
	for i := 0; i < len(parts) && err == nil; i++ {
		c.lend(parts[i])
		var n int
		n, err = above.Write(parts[i])
		written += int64(n)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked.lent = nil
	return written, cmp.Or(err, c.corked.flush())
}

func (c *Conn) lend(part []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked.lent = part
}

// Uncork follows each Cork.
func (c *Conn) Uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.corked.flush()
	c.corked.to = nil
	c.buffers.free.Put(c.corked)
	c.corked = nil
	return err
}

// SyscallConn is that of the TCP connection within.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.Conn.(syscall.Conn).SyscallConn() }

// CloseWrite is that of the TCP connection within. With it, net/http keeps a reset from overtaking its last response.
func (c *Conn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// Listener wraps each connection that l accepts.
func (b *Buffers) Listener(l net.Listener) net.Listener { return listener{l, b} }

type listener struct {
	net.Listener
	buffers *Buffers
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.buffers.Wrap(c), nil
}
