package mux

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/cork"
)

// pair is the two ends of a connection.
type pair struct {
	testing.TB
	server  *Server
	client  *Client
	memory  *Memory
	near    net.Conn // the client's end
	revoked atomic.Bool
	served  chan error // gets the result of Serve
	pushed  chan []byte
}

type connKey struct{}

// sockets returns the ends of a new connection.
func sockets(t testing.TB, secure bool) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { _ = listener.Close() }()
	near, err = net.Dial("tcp", listener.Addr().String())
	must(t, err)
	far, err = listener.Accept()
	must(t, err)
	_ = near.(*net.TCPConn).SetLinger(0) // or a fuzzer would use up the ports
	corks := cork.NewBuffers(64 << 10)
	near, far = corks.Wrap(near), corks.Wrap(far)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	if !secure {
		return near, far
	}
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	trust := &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"}
	client, server := tls.Client(near, trust), tls.Server(far, certified.TLS)
	shaken := make(chan error)
	go func() { shaken <- server.Handshake() }()
	must(t, client.Handshake())
	must(t, <-shaken)
	return client, server
}

// serve returns a pair with no client yet.
func serve(t testing.TB, secure bool, h http.HandlerFunc) *pair {
	p := &pair{TB: t, server: NewServer(), served: make(chan error, 1), pushed: make(chan []byte, 1)}
	var far net.Conn
	p.near, far = sockets(t, secure)
	host := Host{
		Server:  &http.Server{Handler: h, ErrorLog: log.New(failing{t}, "", 0)},
		Trusted: func() bool { return !p.revoked.Load() },
		Push:    p.receivePush,
		Admit: func(ctx context.Context, conn net.Conn) (context.Context, func(), bool) {
			return context.WithValue(ctx, connKey{}, conn), func() {}, true
		},
		Holder: func(ctx context.Context, call *wire.HolderCall, send func(*wire.Reply)) {
			if call.Seal == silentSeal {
				<-ctx.Done()
			}
			send(&wire.Reply{Problem: call.Seal, Payload: buffer.Of(bytes.Repeat([]byte{'x'}, int(call.Bytes())))})
		},
	}
	go func() { p.served <- p.server.Serve(context.Background(), far, host) }()
	t.Cleanup(p.server.Close)
	return p
}

// silentSeal has the holder wait until its call is given up.
const silentSeal = "silent"

const meantPanic = "the test means this panic"

// failing takes the lines of panics.
type failing struct{ testing.TB }

func (f failing) Write(line []byte) (int, error) {
	if !bytes.Contains(line, []byte(meantPanic)) {
		f.Errorf("%s", line)
	}
	return len(line), nil
}

// connect fails the test unless all of the memory has come back by its end.
func connect(t testing.TB, secure bool, limit int64, h http.HandlerFunc) *pair {
	p := serve(t, secure, h)
	p.addClient(limit)
	return p
}

func (p *pair) addClient(limit int64) {
	p.memory = NewMemory(limit, buffer.NewChecked())
	p.client = NewClient(p.near, p.memory)
	p.Cleanup(func() {
		p.client.out.close()
		p.eventually("the memory has come back", func() bool {
			return p.memory.Lent() == 0 && p.client.Owed() == 0 && p.memory.buffers.Held() == 0
		})
	})
}

func withAndWithoutTLS(t *testing.T, test func(t *testing.T, secure bool)) {
	t.Run("plain", func(t *testing.T) { test(t, false) })
	t.Run("tls", func(t *testing.T) { test(t, true) })
}

func request(ctx context.Context, method, target string) *http.Request {
	return httptest.NewRequestWithContext(ctx, method, "http://store.test"+target, nil)
}

// open returns the body of a GET.
func (p *pair) open(target string) io.ReadCloser {
	response, err := p.client.RoundTrip(request(p.Context(), http.MethodGet, target))
	must(p, err)
	p.Cleanup(func() { _ = response.Body.Close() })
	return response.Body
}

func (p *pair) fetch(r *http.Request) (string, error) {
	response, err := p.client.RoundTrip(r)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func (p *pair) get(target string) (string, error) {
	return p.fetch(request(p.Context(), http.MethodGet, target))
}

func (p *pair) eventually(what string, holds func() bool) {
	p.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			p.Fatal("it never came true that " + what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
