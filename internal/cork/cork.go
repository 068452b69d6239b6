// Package cork gathers a connection's writes into few system calls. net/http would make two for any response over
// 4 KiB, and TLS one for every 16 KiB.
package cork

import (
	"net"
	"sync"
	"syscall"
)

// Buffers lends connections a buffer for as long as they are corked, since a server can have thousands of idle ones.
type Buffers struct{ free sync.Pool }

// NewBuffers returns buffers of one size.
func NewBuffers(size int) *Buffers {
	return &Buffers{sync.Pool{New: func() any { return &buffer{make([]byte, 0, size)} }}}
}

type buffer struct{ unsent []byte }

// Conn is a connection that can be corked. It belongs under TLS.
type Conn struct {
	net.Conn
	buffers *Buffers

	mu     sync.Mutex // TLS also writes alerts, from the reading goroutine
	corked *buffer
}

// Wrap returns c, not corked. It is a TCP connection.
func (b *Buffers) Wrap(c net.Conn) *Conn { return &Conn{Conn: c, buffers: b} }

func (c *Conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.corked == nil {
		return c.Conn.Write(b)
	}
	unsent := c.corked.unsent
	if len(unsent)+len(b) <= cap(unsent) {
		c.corked.unsent = append(unsent, b...)
		return len(b), nil
	}
	c.corked.unsent = unsent[:0]
	n, err := (&net.Buffers{unsent, b}).WriteTo(c.Conn)
	return max(int(n)-len(unsent), 0), err
}

// Cork gathers writes until the connection is uncorked, or until they overflow the buffer.
func (c *Conn) Cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.corked == nil {
		c.corked = c.buffers.free.Get().(*buffer)
	}
}

// Uncork sends what has gathered since Cork.
func (c *Conn) Uncork() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.corked.unsent) > 0 {
		_, err = c.Conn.Write(c.corked.unsent)
	}
	c.release()
	return err
}

// TryUncork is Uncork if the kernel takes everything at once. Otherwise the rest stays corked, and Uncork must follow.
func (c *Conn) TryUncork() (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	unsent, n := c.corked.unsent, 0
	if raw, err := c.SyscallConn(); err == nil {
		// Uncork will meet any error again.
		_ = raw.Write(func(fd uintptr) bool {
			n, _ = syscall.Write(int(fd), unsent)
			return true
		})
	}
	if n < len(unsent) {
		c.corked.unsent = unsent[:copy(unsent, unsent[max(n, 0):])]
		return false
	}
	c.release()
	return true
}

func (c *Conn) release() {
	c.corked.unsent = c.corked.unsent[:0]
	c.buffers.free.Put(c.corked)
	c.corked = nil
}

// SyscallConn is that of the TCP connection within.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.Conn.(syscall.Conn).SyscallConn() }

// CloseWrite is that of the TCP connection within. With it, net/http keeps a reset from overtaking its last response.
func (c *Conn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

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
