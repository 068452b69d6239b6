package rpc

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// patience is for what must happen eventually. Only a failing test waits that long.
const patience = time.Minute

type rig struct {
	tb      testing.TB
	config  *tls.Config
	client  *Client
	server  *Server
	address string
	pool    *buffer.Pool
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

// newRig fails a test that leaks a buffer, or uses one that it has released.
func newRig(tb testing.TB, handler wire.Handler) *rig {
	l, limits := listen(), defaultLimits()
	limits.Pool = buffer.NewChecked()
	if _, timed := tb.(*testing.B); timed {
		limits.Pool = buffer.NewPool(64 << 20)
	}
	r := &rig{tb: tb, config: secret.Generate().TLS(), address: l.Addr().String(), pool: limits.Pool}
	r.client, r.server = limits.NewClient(r.config), limits.Serve(l, r.config, handler)
	if _, timed := tb.(*testing.B); !timed {
		tb.Cleanup(r.expectNoLeak)
	}
	tb.Cleanup(r.client.Close)
	tb.Cleanup(r.server.Close)
	return r
}

func (r *rig) expectNoLeak() {
	defer func() {
		if r.tb.Failed() {
			r.tb.Log(r.pool.Leaks())
		}
	}()
	r.eventually("every buffer is released", func() bool { return r.pool.Leaks() == nil })
}

func echo(req *wire.Request) *wire.Reply {
	return &wire.Reply{From: req.From, Payload: req.Payload.Share()}
}

func ping() *wire.Request { return &wire.Request{Ping: &wire.Ping{}} }

func stage(payload []byte) *wire.Request {
	return &wire.Request{PutCopy: &wire.PutCopy{}, Payload: buffer.Of(payload)}
}

func (r *rig) call(req *wire.Request, timeout time.Duration) (*wire.Reply, error) {
	return wire.Call(env.Real(0), r.client, r.address, req, timeout)
}

type outcome struct {
	reply *wire.Reply
	err   error
}

func (r *rig) send(req *wire.Request, timeout time.Duration, to chan<- outcome) {
	r.client.Send(r.address, req, timeout, func(reply *wire.Reply, err error) { to <- outcome{reply, err} })
}

func (r *rig) eventually(what string, ok func() bool) {
	r.tb.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.tb.Fatalf("gave up waiting until %s", what)
		}
	}
}

// wiretap stands between the client and the server. While it is held, bytes wait in it.
type wiretap struct {
	held     sync.RWMutex
	accepted atomic.Int32
	// Connections numbered up to cut carry nothing more, and are never closed.
	cut atomic.Int32
}

func (r *rig) tap() *wiretap {
	w, l, server := &wiretap{}, listen(), r.address
	r.address = l.Addr().String()
	r.tb.Cleanup(func() { _ = l.Close() })
	go func() {
		for {
			a, err := l.Accept()
			if err != nil {
				return
			}
			n, b := w.accepted.Add(1), must(net.Dial("tcp", server))
			go w.pump(n, a, b)
			go w.pump(n, b, a)
		}
	}()
	return w
}

func (w *wiretap) pump(number int32, from, to net.Conn) {
	defer to.Close()
	for b := make([]byte, 64<<10); ; {
		n, err := from.Read(b)
		w.held.RLock()
		if err == nil && number > w.cut.Load() {
			_, err = to.Write(b[:n])
		}
		w.held.RUnlock()
		if err != nil {
			return
		}
	}
}
