package connlimit

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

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

// TLS yields nothing of a record until all of it has come, and a client may put its header and body into one.
func TestSlowTLSRecordsTakeNothingFromTheStore(t *testing.T) {
	t.Parallel()
	const clients, size = 300, 15 << 10
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	server.Listener = nonblock.Listener(Listener(server.Config, server.Listener, 2*clients))
	server.StartTLS()
	defer server.Close()
	trust := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trust.ServerName, trust.DynamicRecordSizingDisabled = "example.com", true
	links, conns := make([]*slowLink, clients), make([]*tls.Conn, clients)
	for i := range clients {
		socket, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		links[i] = &slowLink{Conn: socket}
		conns[i] = tls.Client(links[i], trust)
		if err := conns[i].Handshake(); err != nil {
			t.Fatal(err)
		}
	}
	var sending errgroup.Group
	for i, conn := range conns {
		links[i].pause = 3 * slowHeader
		sending.Go(func() error {
			if _, err := fmt.Fprintf(conn, "PUT / HTTP/1.1\r\nHost: any\r\nContent-Length: %d\r\n\r\n%s", size, make([]byte, size)); err != nil {
				return err
			}
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	if err := sending.Wait(); err != nil {
		t.Error(err)
	}
}

func TestEndlessHeadersInTLSRecordsArePaidFor(t *testing.T) {
	m := &meter{store: make(chan struct{}, headerSteps)}
	m.set(true, true)
	const payload = 16 << 10
	for sent := bytes.Repeat(append([]byte{23, 3, 3, payload >> 8, 0}, make([]byte, payload)...), 2); len(sent) > 0; {
		n := m.Allow(len(sent))
		m.Count(sent[:n])
		sent = sent[n:]
	}
	if paid := freeHeader + len(m.store)*headerStep; paid < 2*payload {
		t.Errorf("two whole records were read for the price of %d bytes", paid)
	}
	m.set(false, true)
}

// slowLink pauses before the last bytes of each write.
type slowLink struct {
	net.Conn
	pause time.Duration
}

func (l *slowLink) Write(p []byte) (int, error) {
	most, err := l.Conn.Write(p[:len(p)*9/10])
	if err != nil {
		return most, err
	}
	time.Sleep(l.pause)
	rest, err := l.Conn.Write(p[most:])
	return most + rest, err
}
