package routing

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"baton.example/baton/client"
)

// kernelless is a connection of which the front end can learn nothing from the kernel, so it takes the client to be prompt and present.
type kernelless struct{ net.Conn }

func (kernelless) SyscallConn() (syscall.RawConn, error) { return noDescriptor{}, nil }

type noDescriptor struct{ syscall.RawConn }

func (noDescriptor) Control(func(uintptr)) error { return nil }

// pipes is a listener whose connections are in memory.
type pipes struct {
	address net.Addr
	dialed  chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (p *pipes) Addr() net.Addr { return p.address }

func (p *pipes) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return nil
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialed:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) dial() (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.dialed <- kernelless{far}:
		return near, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// inFakeTime is for a test that needs every probe to be answered promptly, which no busy machine ensures.
func inFakeTime(t *testing.T, test func(*cluster)) { inFakeTimeWith(t, client.Options{}, test) }

func inFakeTimeWith(t *testing.T, options client.Options, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listeners := map[string]*pipes{}
		transport := &http.Transport{
			DialContext:        func(_ context.Context, _, address string) (net.Conn, error) { return listeners[address].dial() },
			DisableCompression: true,
		}
		t.Cleanup(transport.CloseIdleConnections)
		options.Transport = transport
		c := startOn(t, options, func() net.Listener {
			p := &pipes{address: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + len(listeners)}, dialed: make(chan net.Conn), closed: make(chan struct{})}
			listeners[p.address.String()] = p
			return p
		})
		test(c)
	})
}

// piped makes Close end a Read of a slow body. The client waits for that Read on a mutex, and fake time stands still meanwhile.
func (c *cluster) piped(body io.Reader) io.ReadCloser {
	out, in := io.Pipe()
	var copying sync.WaitGroup
	copying.Go(func() {
		_, err := io.Copy(in, struct{ io.Reader }{body}) // without its WriteTo, which would not pause
		in.CloseWithError(err)
	})
	c.Cleanup(copying.Wait)
	return out
}
