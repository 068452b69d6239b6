//go:build browser

package test

import (
	"bufio"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

// sendToAServerThatFreezes returns the status of a call whose server freezes as it gets it.
// The other server could answer it. The status is 0 if none comes in time.
func sendToAServerThatFreezes(t *testing.T, method, body string, limit time.Duration) int {
	var frozen atomic.Int32
	stub := func(id int32) string {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/files/k" {
				frozen.CompareAndSwap(0, id)
			}
			if frozen.Load() == id {
				<-t.Context().Done()
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	url := behindHAProxy(t, stub(1), stub(2))
	for range 4 { // HAProxy treats a connection that has been used before in its own way
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url+"/files/earlier", nil)
		must(t, err)
		send(r)
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, method, url+"/files/k", strings.NewReader(body))
	must(t, err)
	began := time.Now()
	status, _ := send(r)
	t.Logf("%s got %d after %v", method, status, time.Since(began))
	return status
}

// No test waits out the longest of these.
func TestHAProxysWaitsKeepToThePromisedLimits(t *testing.T) {
	wait := func(file, pattern, unit string) time.Duration {
		text, err := os.ReadFile(file)
		must(t, err)
		found := regexp.MustCompile(pattern).FindAllSubmatch(text, -1)
		if len(found) != 1 {
			t.Fatalf("%s has %s %d times", file, pattern, len(found))
		}
		d, err := time.ParseDuration(string(found[0][1]) + unit)
		must(t, err)
		return d
	}
	connect, server := wait(haproxyConfig, `timeout connect (\w+)`, ""), wait(haproxyConfig, `timeout server (\w+)`, "")
	first := wait(haproxyScript, `patience = { (\d+), \d+ }`, "ms")
	second := wait(haproxyScript, `patience = { \d+, (\d+) }`, "ms")
	same(t, "whether a read leaves a frozen server within a second", max(connect, first) < time.Second, true)
	same(t, "whether it leaves a second one in time", first+second < singleFaultLimit, true)
	between, again := wait(haproxyConfig, ` inter (\w+)`, ""), wait(haproxyConfig, `fastinter (\w+)`, "")
	failsTwice := 2*wait(haproxyConfig, `timeout check (\w+)`, "") + again
	look := wait(haproxyScript, `look_every = (\d+)`, "ms")
	same(t, "whether a write leaves it in time", between+failsTwice+look < singleFaultLimit, true)
	same(t, "whether every wait is under a minute", first+second+server < time.Minute, true)
}

func TestHAProxyBreaksOffAWriteIfItsServerFreezes(t *testing.T) {
	t.Parallel()
	for size, limit := range map[int]time.Duration{5: singleFaultLimit, 64 << 20: 4 * singleFaultLimit} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			status := sendToAServerThatFreezes(t, http.MethodPut, strings.Repeat("x", size), limit)
			same(t, "the status", status, http.StatusInternalServerError)
		})
	}
}

func TestHAProxySendsAReadElsewhereIfItsServerFreezes(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		status := sendToAServerThatFreezes(t, method, "", singleFaultLimit)
		same(t, "the status", status, http.StatusOK)
	}
}

// trust has HAProxy take a stub's certificate for the authority, and ask for a name.
func trust(t *testing.T, stub *httptest.Server, name string) {
	authority := filepath.Join(t.TempDir(), "ca.pem")
	block := &pem.Block{Type: "CERTIFICATE", Bytes: stub.Certificate().Raw}
	must(t, os.WriteFile(authority, pem.EncodeToMemory(block), 0o600))
	t.Setenv("BATON_CA", authority)
	if name != "" {
		t.Setenv("BATON_NAME", name)
	}
}

func TestHAProxyTakesOnlyACertificateWithTheServersName(t *testing.T) {
	stub := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer stub.Close()
	const certified = "example.com"
	for _, c := range []struct {
		name, host string
		want       int
	}{
		{certified, "s3.test", http.StatusOK},
		{"s3.test", certified, http.StatusServiceUnavailable},
		{"", certified, http.StatusServiceUnavailable},
	} {
		t.Run(c.name, func(t *testing.T) {
			trust(t, stub, c.name)
			r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, behindHAProxy(t, stub.URL)+"/files/k", nil)
			must(t, err)
			r.Host = c.host
			status, _ := send(r)
			same(t, "the status", status, c.want)
		})
	}
}

// The kernel of a frozen server still accepts connections, and the handshake then hangs.
func TestHAProxyLeavesAFrozenServerThatSpeaksTLS(t *testing.T) {
	frozen, healthy := httptest.NewUnstartedServer(nil), httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer frozen.Close()
	defer healthy.Close()
	trust(t, healthy, "example.com")
	url := behindHAProxy(t, frozen.Listener.Addr().String(), healthy.URL)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/files/k", nil)
	must(t, err)
	status, _ := send(r)
	same(t, "the status", status, http.StatusOK)
}

// The first server is only slow, and the one that gets the read next has frozen.
func TestHAProxyLeavesNoResentReadOnAFrozenServer(t *testing.T) {
	var sent atomic.Int32
	serve := func(_ http.ResponseWriter, r *http.Request) {
		if sent.Add(1) <= 2 {
			<-r.Context().Done()
		}
	}
	url := behindHAProxy(t, stubThatLingers(t, -1, serve), stubThatLingers(t, -1, serve))
	ctx, cancel := context.WithTimeout(t.Context(), singleFaultLimit)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/files/k", nil)
	must(t, err)
	status, _ := send(r)
	same(t, "the status", status, http.StatusOK)
}

func TestHAProxyWaitsForAReadThatIsSlowEverywhere(t *testing.T) {
	t.Parallel()
	var sent atomic.Int32
	serve := func(_ http.ResponseWriter, r *http.Request) {
		if sent.Add(1) <= 2 { // held, so that they cannot answer while HAProxy itself is stalled
			<-r.Context().Done()
		}
		select {
		case <-r.Context().Done():
		case <-time.After(8 * time.Second):
		}
	}
	url := behindHAProxy(t, stubThatLingers(t, -1, serve), stubThatLingers(t, -1, serve))
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/files/k", nil)
	must(t, err)
	status, _ := send(r)
	same(t, "the status", status, http.StatusOK)
	same(t, "how often it was sent", sent.Load(), 3)
}

// The server is silent for seconds, even to checks: before its answer begins, and again in the middle.
func TestHAProxyCutsNoDownloadFromABusyServer(t *testing.T) {
	t.Parallel()
	var busy atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/files/k" {
			if busy.Load() {
				time.Sleep(time.Second)
			}
			return
		}
		busy.Store(true)
		for _, half := range []string{"first ", "second"} {
			time.Sleep(2 * time.Second)
			_, _ = io.WriteString(w, half)
			_ = http.NewResponseController(w).Flush()
		}
	}))
	t.Cleanup(server.Close)
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, behindHAProxy(t, server.URL)+"/files/k", nil)
	must(t, err)
	_, body := send(r)
	same(t, "the body", body, "first second")
}

func TestAServerThatDiesResetsItsConnections(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.Process("s1").Endpoint, "http://"))
	must(t, err)
	defer conn.Close()
	_, err = fmt.Fprint(conn, "GET /-/balancer HTTP/1.1\r\nHost: any\r\n\r\n")
	must(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	must(t, errors.Join(response.Body.Close(), c.Kill("s1")))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v", err)
	}
}
