package connlimit

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/sys/nonblock"
)

func TestEndlessHeadersShareABoundedStore(t *testing.T) {
	t.Parallel()
	const strangers, steps = 200, 7
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Listener = nonblock.Listener(Listener(server.Config, server.Listener, 2*strangers))
	server.Start()
	defer server.Close()
	closed := make(chan struct{}, strangers)
	for range strangers {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		go func() {
			_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\n"+strings.Repeat("a:\r\n", steps*headerStep/4))
			_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				closed <- struct{}{}
			}
		}()
	}
	giveUp := time.After(30 * time.Second)
	for held := strangers; held*steps > headerSteps; held-- {
		select {
		case <-closed:
		case <-giveUp:
			t.Fatalf("the server still holds %d unfinished headers of 28 KiB", held)
		}
	}
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	r.Header.Set("Large", strings.Repeat("x", 2*freeHeader))
	response, err := server.Client().Do(r)
	if err != nil {
		t.Fatalf("a large header that ends: %v", err)
	}
	_ = response.Body.Close()
}
