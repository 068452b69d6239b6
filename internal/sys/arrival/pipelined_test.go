package arrival

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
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

func overBothProtocols(t *testing.T, test func(*pipelined)) { over(t, test, "plain", "TLS") }

func over(t *testing.T, test func(*pipelined), protocols ...string) {
	type connKey struct{}
	for _, protocol := range protocols {
		t.Run(protocol, func(t *testing.T) {
			p := &pipelined{T: t, slow: make(chan struct{}), release: make(chan struct{}), lastByte: make(chan time.Time, 1)}
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				p.serve(w, r, r.Context().Value(connKey{}).(net.Conn))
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

func (p *pipelined) serve(w http.ResponseWriter, r *http.Request, conn net.Conn) {
	CountHeader(conn, r)
	switch r.URL.Path {
	case "/answered":
		size, _ := strconv.Atoi(r.URL.RawQuery)
		w.Header().Set("Content-Length", r.URL.RawQuery)
		_, _ = w.Write(make([]byte, size))
		_ = http.NewResponseController(w).Flush()
		<-p.release
	case "/slow":
		close(p.slow)
		<-p.release
	case "/other":
		time.Sleep(time.Millisecond)
	case "/write":
		arrived := Watch(conn, time.Now(), r.ContentLength)
		defer arrived.Stop()
		for err := error(nil); err == nil; {
			_, err = arrived.ReadBody(r.Body, make([]byte, r.ContentLength))
		}
		p.lastByte <- arrived.Began.Add(time.Duration(arrived.lasted.Load()))
	}
}

func (p *pipelined) send(requests string) {
	_, err := io.WriteString(p.client, requests)
	must(p.T, err)
}

// followWrite lets the write that has been sent wait, and sends a third request before the first is answered.
func (p *pipelined) followWrite() {
	must(p.T, p.misdatedWrite())
}

func (p *pipelined) misdatedWrite() error {
	time.Sleep(pipelinePause)
	third := time.Now()
	p.send(otherRequest)
	time.Sleep(2 * kernelTick)
	close(p.release)
	go func() { _, _ = io.Copy(io.Discard, p.client) }()
	if before := third.Sub(<-p.lastByte); before < pipelinePause/2 {
		return fmt.Errorf("the write dates from %v before the third request, and not %v", before, pipelinePause)
	}
	return nil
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

// answeredRequest is answered in full, and then held until release is closed.
func answeredRequest(size int) string {
	return fmt.Sprintf("GET /answered?%d HTTP/1.1\r\nHost: h\r\n\r\n", size)
}

func (p *pipelined) readAnswer(from *bufio.Reader) {
	response, err := http.ReadResponse(from, nil)
	must(p.T, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	must(p.T, err)
}

// No write follows the read of the third request.
func TestAWriteBehindAnAnswerThatIsNotReadKeepsItsDate(t *testing.T) {
	overBothProtocols(t, func(p *pipelined) {
		p.send(answeredRequest(1<<20) + writeRequest) // more than the client's socket takes
		p.followWrite()
	})
}

func TestTheLastWriteInAFullBufferKeepsItsDate(t *testing.T) {
	overBothProtocols(t, func(p *pipelined) {
		padded := strings.Replace(otherRequest, "Host: h", "Host: h\r\nPad: "+strings.Repeat("p", 900), 1)
		p.send(answeredRequest(1<<20) + strings.Repeat(padded, 4) + writeRequest)
		p.followWrite()
	})
}

func TestAPlainWriteBehindAnAnswerThatHasArrivedKeepsItsDate(t *testing.T) {
	over(t, func(p *pipelined) {
		p.send(answeredRequest(1) + writeRequest)
		p.readAnswer(bufio.NewReader(p.client))
		p.followWrite()
	}, "plain")
}

// Beneath TLS this looks like TestAWriteThatIsReadBeforeASlowRequestHasEndedIsYoung.
func TestASecureWriteBehindAnAnswerThatHasArrivedKeepsItsDate(t *testing.T) {
	var broken error
	for try := 0; try < 20 && broken == nil; try++ { // a stall of this process can hide the bug
		over(t, func(p *pipelined) {
			p.send(answeredRequest(1) + writeRequest)
			p.readAnswer(bufio.NewReader(p.client))
			broken = p.misdatedWrite()
		}, "TLS")
	}
	known.Bug(t, broken)
}

func TestAWriteThatIsReadBeforeASlowRequestHasEndedIsYoung(t *testing.T) {
	overBothProtocols(t, func(p *pipelined) {
		p.send(answeredRequest(1 << 20))
		time.Sleep(pipelinePause)
		answered := time.Now()
		p.readAnswer(bufio.NewReader(p.client))
		p.send(writeRequest)
		time.Sleep(2 * kernelTick)
		close(p.release)
		if aged := answered.Sub(<-p.lastByte); aged > lull {
			p.Errorf("the write dates from %v before the answer that it followed", aged)
		}
	})
}

// keepWriting keeps some writes of 2 KB in flight. It returns an error if the last dates from the first half of them.
func (p *pipelined) keepWriting(inFlight int) error {
	const writes = 200
	request := "PUT /write HTTP/1.1\r\nHost: h\r\nContent-Length: 2000\r\n\r\n" + strings.Repeat("b", 2000)
	go func() { _, _ = io.Copy(io.Discard, p.client) }()
	var halfway, dated time.Time
	for n := range writes + inFlight {
		if n >= inFlight {
			time.Sleep(2 * time.Millisecond)
			dated = <-p.lastByte
		}
		if n == (writes-inFlight)/2 {
			halfway = time.Now()
		}
		if n < writes {
			p.send(request)
		}
	}
	if dated.Before(halfway) {
		return fmt.Errorf("the last write dates from %v before the pipeline's middle", halfway.Sub(dated))
	}
	return nil
}

func TestASteadyPipelineGrowsNoOlder(t *testing.T) {
	for _, protocol := range []string{"plain", "TLS"} {
		var aged error
		for range 20 { // a stall of this process rightly ages the writes
			if over(t, func(p *pipelined) { aged = p.keepWriting(12) }, protocol); aged == nil {
				break
			}
		}
		must(t, aged)
	}
}

func TestAPipelineThatCrowdsItsSocketGrowsNoOlder(t *testing.T) {
	var broken error
	for try := 0; try < 20 && broken == nil; try++ { // the socket runs dry if the client stalls
		over(t, func(p *pipelined) { broken = p.keepWriting(50) }, "plain")
	}
	known.Bug(t, broken)
}
