package connlimit

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func serveLimited(t *testing.T, limit int, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Listener = Listener(server.Config, server.Listener, limit)
	server.Start()
	server.Client().Timeout = time.Minute
	t.Cleanup(server.Close)
	return server
}

func getAndDiscard(server *httptest.Server) error {
	response, err := server.Client().Get(server.URL)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return errors.Join(err, response.Body.Close())
}

// Each request outlasts the time for which an idle connection would be left open.
func TestSurplusClientsTakeTurnsAndNoRequestIsCut(t *testing.T) {
	t.Parallel()
	const limit = 3
	var serving atomic.Int32
	server := serveLimited(t, limit, func(_ http.ResponseWriter, r *http.Request) {
		Keep(r)
		if n := serving.Add(1); n > limit {
			t.Errorf("%d connections are being served", n)
		}
		time.Sleep(idleWhenFull + 2*evictEvery)
		serving.Add(-1)
	})
	var clients sync.WaitGroup
	for range 3 * limit {
		clients.Go(func() {
			if err := getAndDiscard(server); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
}

func TestAFullServerMakesRoom(t *testing.T) {
	t.Parallel()
	const request = "GET / HTTP/1.1\r\nHost: s1\r\n\r\n"
	server := serveLimited(t, 2, func(http.ResponseWriter, *http.Request) {})
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	closesAfterResponse := func(conn net.Conn) bool {
		_, writeErr := io.WriteString(conn, request)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err = errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.Close
	}
	if closesAfterResponse(dial()) {
		t.Error("a server with room closed a connection")
	}
	if !closesAfterResponse(dial()) {
		t.Error("a full server let a connection stay")
	}
	dial()
	dial()
	if err := getAndDiscard(server); err != nil {
		t.Errorf("behind idle connections: %v", err)
	}
}

func TestStrangersWhoSendNoBodyLockNobodyOut(t *testing.T) {
	t.Parallel()
	const limit = 2
	begun := make(chan struct{}, limit)
	server := serveLimited(t, limit, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			begun <- struct{}{}
			_, _ = io.Copy(io.Discard, r.Body)
		}
	})
	for range limit {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := io.WriteString(conn, "PUT / HTTP/1.1\r\nHost: s1\r\nContent-Length: 9\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
		<-begun
	}
	if err := getAndDiscard(server); err != nil {
		t.Error(err)
	}
}

type alwaysBehind struct{ http.HandlerFunc }

func (alwaysBehind) Behind() bool { return true }

func TestAFullServerThatIsBehindCutsNoRequestAndStillMakesRoom(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	server := httptest.NewUnstartedServer(alwaysBehind{func(http.ResponseWriter, *http.Request) {
		if requests.Add(1) == 1 {
			time.Sleep(idleWhenFull + 3*evictEvery) // and nobody has vouched for it
		}
	}})
	var connections atomic.Int32
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { connections.Add(1); return ctx }
	server.Listener = Listener(server.Config, server.Listener, 1)
	server.Start()
	defer server.Close()
	const calls = 400
	for range calls {
		if err := getAndDiscard(server); err != nil {
			t.Fatal(err)
		}
	}
	if n := connections.Load(); n < calls/closeOneIn/3 || n > 2*calls/closeOneIn {
		t.Errorf("%d calls took %d connections", calls, n)
	}
}

// net/http says that a connection has closed only after its place has been given away.
func TestAClosedConnectionLeavesItsShareToTheNext(t *testing.T) {
	t.Parallel()
	next := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if !KeepFor(r, "team") {
			t.Error("the only open connection is not kept")
		}
	}))
	server.Listener = Listener(server.Config, server.Listener, 1)
	track := server.Config.ConnState
	server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			go func() {
				<-next
				track(conn, state)
			}()
		} else {
			track(conn, state)
		}
	}
	server.Start()
	defer server.Close()
	defer close(next)
	for range 2 {
		if err := getAndDiscard(server); err != nil {
			t.Error(err)
		}
	}
}
