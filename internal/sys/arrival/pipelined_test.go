package arrival

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

const (
	pipelinePause = 300 * time.Millisecond
	slowRequest   = "GET /slow HTTP/1.1\r\nHost: h\r\n\r\n"
	otherRequest  = "GET /other HTTP/1.1\r\nHost: h\r\n\r\n"
	writeRequest  = "PUT /write HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nbody"
)

// pipelined is one connection to a server, which holds a slowRequest until release is closed.
type pipelined struct {
	*testing.T
	client        net.Conn
	slow, release chan struct{}
	lastByte      chan time.Time // of a writeRequest, as the server dates it
}

func overBothProtocols(t *testing.T, test func(*pipelined)) {
	type connKey struct{}
	for _, protocol := range []string{"plain", "TLS"} {
		t.Run(protocol, func(t *testing.T) {
			p := &pipelined{T: t, slow: make(chan struct{}), release: make(chan struct{}), lastByte: make(chan time.Time, 1)}
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				p.serve(r, r.Context().Value(connKey{}).(net.Conn))
			}))
			server.Listener, server.Config.ConnState = Listener(server.Listener), Track
			server.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
				return context.WithValue(ctx, connKey{}, c)
			}
			var err error
			if protocol == "TLS" {
				server.StartTLS()
				p.client, err = tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
			} else {
				server.Start()
				p.client, err = net.Dial("tcp", server.Listener.Addr().String())
			}
			defer server.Close()
			must(t, err)
			defer p.client.Close()
			test(p)
		})
	}
}

func (p *pipelined) serve(r *http.Request, conn net.Conn) {
	switch r.URL.Path {
	case "/slow":
		close(p.slow)
		<-p.release
	case "/other":
		time.Sleep(time.Millisecond)
	case "/write":
		arrived := Watch(conn, time.Now(), r.ContentLength)
		defer arrived.Stop()
		_, _ = arrived.ReadBody(r.Body, make([]byte, r.ContentLength))
		p.lastByte <- arrived.Began.Add(time.Duration(arrived.lasted.Load()))
	}
}

func (p *pipelined) send(requests string) {
	_, err := io.WriteString(p.client, requests)
	must(p.T, err)
}

// followWrite lets the write that has been sent wait, and sends a third request before the first is answered.
func (p *pipelined) followWrite() {
	time.Sleep(pipelinePause)
	third := time.Now()
	p.send(otherRequest)
	time.Sleep(2 * kernelTick)
	close(p.release)
	if before := third.Sub(<-p.lastByte); before < pipelinePause/2 {
		p.Errorf("the write dates from %v before the third request, and not %v", before, pipelinePause)
	}
}

// net/http reads the write's first byte while it serves the request before, and the rest together with the one after.
func TestAWriteBetweenTwoPipelinedRequestsKeepsItsDate(t *testing.T) {
	overBothProtocols(t, func(p *pipelined) {
		p.send(slowRequest)
		<-p.slow
		p.send(writeRequest)
		p.followWrite()
	})
}

// net/http has the write in its buffer, and reads the third request's first byte while it serves the first.
func TestAWriteThatWasReadWithTheRequestBeforeItKeepsItsDate(t *testing.T) {
	overBothProtocols(t, func(p *pipelined) {
		p.send(slowRequest + writeRequest)
		p.followWrite()
	})
}

func TestAWriteBehindManyQuickRequestsKeepsItsDate(t *testing.T) {
	overBothProtocols(t, func(p *pipelined) {
		padded := strings.Replace(otherRequest, "Host: h", "Host: h\r\nPad: "+strings.Repeat("p", 100), 1)
		p.send(strings.Repeat(padded, 300) + writeRequest)
		sent := time.Now()
		if gained := (<-p.lastByte).Sub(sent); gained > 2*lull {
			p.Errorf("the write counts as %v younger than it is", gained)
		}
	})
}

func TestAWriteThatFollowsASlowAnswerIsYoung(t *testing.T) {
	overBothProtocols(t, func(p *pipelined) {
		p.send(slowRequest)
		time.Sleep(pipelinePause)
		released := time.Now()
		close(p.release)
		response, err := http.ReadResponse(bufio.NewReader(p.client), nil)
		must(p.T, err)
		must(p.T, response.Body.Close())
		p.send(writeRequest)
		if aged := released.Sub(<-p.lastByte); aged > lull {
			p.Errorf("the write dates from %v before the answer that it followed", aged)
		}
	})
}
