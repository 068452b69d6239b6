package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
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
