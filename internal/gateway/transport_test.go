package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

// through returns a function that sends requests to a handler over TLS, all with one Transport.
func through(t *testing.T, h http.HandlerFunc) (*httptest.Server, func(*http.Request) (string, error)) {
	server := httptest.NewTLSServer(h)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	transport := NewTransport(server.Client().Transport.(*http.Transport).TLSClientConfig)
	return server, func(r *http.Request) (string, error) {
		r.URL.Scheme, r.URL.Host = "https", server.Listener.Addr().String()
		response, err := transport.RoundTrip(r)
		if err != nil {
			return "", err
		}
		defer func() { _ = response.Body.Close() }()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}
}

func put(ctx context.Context, length int64, body io.Reader) *http.Request {
	r := httptest.NewRequestWithContext(ctx, http.MethodPut, "/", body)
	r.ContentLength = length
	return r
}

func TestALinkCarriesEachBodyAsItCameUntilItsServerClosesIt(t *testing.T) {
	links := make(chan string, 1)
	server, send := through(t, func(w http.ResponseWriter, r *http.Request) {
		links <- r.RemoteAddr
		body, _ := io.ReadAll(r.Body)
		_, _ = fmt.Fprint(w, r.Header["Content-Length"], r.TransferEncoding, string(body))
	})
	large, used := strings.Repeat("0123456789a", sendBytes), map[string]bool{}
	for range 2 {
		for want, r := range map[string]*http.Request{
			"[] []":                put(t.Context(), 0, nil),
			"[] [chunked]" + large: put(t.Context(), -1, strings.NewReader(large)),
			"[720896] []" + large:  put(t.Context(), int64(len(large)), strings.NewReader(large)),
		} {
			if got, err := send(r); err != nil || got != want {
				t.Fatalf("got %.30q and %v, want %.30q", got, err, want)
			}
			<-links
		}
		server.CloseClientConnections()
	}
	for range 3 {
		if _, err := send(put(t.Context(), 0, nil)); err != nil {
			t.Fatal(err)
		}
		used[<-links] = true
	}
	if len(used) != 1 {
		t.Errorf("requests in turn used %d links", len(used))
	}
}

func TestABodyThatExpectsContinueIsNotReadAfterARefusal(t *testing.T) {
	_, send := through(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusForbidden) })
	body := strings.NewReader("text")
	r := put(t.Context(), 4, body)
	r.Header.Set("Expect", "100-continue")
	if got, err := send(r); err != nil || got != "no\n" || body.Len() != 4 {
		t.Errorf("got %q and %v, with %d bytes left", got, err, body.Len())
	}
}

// The server's complaint about half a body must not become the answer to a call whose other attempt may succeed.
func TestABodyThatBreaksOffGetsNoAnswer(t *testing.T) {
	_, send := through(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	for _, length := range []int64{-1, 100} {
		body := io.MultiReader(strings.NewReader("half"), iotest.ErrReader(errNotKept))
		if _, err := send(put(t.Context(), length, body)); err == nil {
			t.Errorf("a body of length %d got an answer", length)
		}
	}
}

func TestACancelledRequestLeavesASilentServerWithItsCause(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	_, send := through(t, func(_ http.ResponseWriter, r *http.Request) {
		cancel(errNotKept)
		<-r.Context().Done()
	})
	if _, err := send(put(ctx, 0, nil)); !errors.Is(err, errNotKept) {
		t.Errorf("it ends with %v", err)
	}
}

func get(ctx context.Context, transport *Transport, url string) error {
	response, err := transport.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, url, nil))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// neverSent gives a request a moment, and reports whether it has failed as a dial does.
func neverSent(t *testing.T, transport *Transport, url string) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	failed, ok := errors.AsType[*net.OpError](get(ctx, transport, url))
	return ok && failed.Op == "dial"
}

func TestOnlySoManyLinksToOneServerAreDialledAtOnce(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0") // no handshake with it ends
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = silent.Close() }()
	transport, url := NewTransport(nil), "https://"+silent.Addr().String()
	for range maxDials {
		go func() { _ = get(t.Context(), transport, url) }()
		conn, err := silent.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.Close() }()
	}
	if !neverSent(t, transport, url) {
		t.Error("a further request does not fail as unsent")
	}
	_ = silent.(*net.TCPListener).SetDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := silent.Accept(); err == nil {
		t.Error("it was dialled")
	}
}

func TestLinksAreBoundedAndAnIdleOneMakesRoom(t *testing.T) {
	transport, arrived := NewTransport(nil), make(chan struct{})
	transport.open = make(chan struct{}, 2)
	serve := func(h http.HandlerFunc) string {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server.URL
	}
	quick := serve(func(http.ResponseWriter, *http.Request) {})
	slow := serve(func(_ http.ResponseWriter, r *http.Request) {
		arrived <- struct{}{}
		<-r.Context().Done()
	})
	if err := get(t.Context(), transport, quick); err != nil {
		t.Fatal(err)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	ended := make(chan error, 2)
	for range 2 {
		go func() { ended <- get(ctx, transport, slow) }()
		select {
		case <-arrived:
		case err := <-ended:
			t.Fatal(err)
		}
	}
	if !neverSent(t, transport, quick) {
		t.Error("a third link was opened")
	}
	giveUp()
	if err := get(t.Context(), transport, quick); err != nil {
		t.Error(err)
	}
}
