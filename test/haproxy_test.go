//go:build browser

package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

const (
	haproxyConfig = "../deploy/haproxy.cfg"
	haproxyScript = "../deploy/haproxy.lua"
)

func behindHAProxy(t *testing.T, endpoints ...string) string {
	proxy, err := storm.StartHAProxy(t.Context(), haproxyConfig, t.TempDir(), endpoints)
	must(t, err)
	t.Cleanup(proxy.Stop)
	return proxy.URL
}

func TestHAProxyTakesTheShippedFile(t *testing.T) {
	dir := t.TempDir()
	files := local.CertFiles(dir)
	must(t, certs.IssueLoopback(files, filepath.Join(dir, "ca.pem")))
	read := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
	must(t, os.WriteFile(filepath.Join(dir, "baton.pem"), []byte(read(files.Cert)+read(files.Key)), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "haproxy.lua"), []byte(read(haproxyScript)), 0o600))
	check := exec.Command("haproxy", "-c", "-dW", "-f", filepath.Join(dir, "haproxy.cfg")) // it only reads the file
	must(t, os.WriteFile(check.Args[4], []byte(strings.ReplaceAll(read(haproxyConfig), "/etc/haproxy", dir)), 0o600))
	if out, err := check.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// A server that dies resets its connections. One that is full or stopping closes them in order.
func TestHAProxyResendsReadsAndNoWrite(t *testing.T) {
	for name, linger := range map[string]int{"reset": 0, "orderly close": -1} {
		t.Run(name, func(t *testing.T) {
			resendsReadsAndNoWrite(t, http.StatusInternalServerError, func(t *testing.T, method, body string, serve http.HandlerFunc) int {
				url := behindHAProxy(t, stubThatLingers(t, linger, serve), stubThatLingers(t, linger, serve))
				r, err := http.NewRequestWithContext(t.Context(), method, url+oddPath, strings.NewReader(body))
				must(t, err)
				status, _ := send(r)
				return status
			})
		})
	}
}

// A few resets in a hundred come before HAProxy has begun to wait for the answer.
func TestHAProxyResendsAReadHoweverSoonItIsReset(t *testing.T) {
	share(t)
	var seen sync.Map
	serve := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close") // so that each read has a new connection
		if _, again := seen.LoadOrStore(r.URL.Path, true); again {
			return
		}
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_ = errors.Join(conn.(*net.TCPConn).SetLinger(0), conn.Close())
		}
	}
	url := behindHAProxy(t, stubThatLingers(t, -1, serve), stubThatLingers(t, -1, serve))
	for i := range 500 {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint(url, "/files/", i), nil)
		must(t, err)
		r.Close = true // or Go would resend it itself
		status, _ := send(r)
		same(t, "the status", status, http.StatusOK)
	}
}

// stubThatLingers returns the URL of a server that is always ready, and whose sockets have SetLinger(linger).
func stubThatLingers(t *testing.T, linger int, serve http.HandlerFunc) string {
	stub := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/-/balancer" {
			serve(w, r)
		}
	}))
	stub.Config.ConnState = func(c net.Conn, _ http.ConnState) { _ = c.(*net.TCPConn).SetLinger(linger) }
	stub.Start()
	t.Cleanup(stub.Close)
	return stub.URL
}

func TestHAProxyFailsNoCallWhenAServerFreezes(t *testing.T) {
	t.Parallel()
	for _, fault := range []storm.Fault{storm.Pause, storm.Cut} {
		t.Run(string(fault), func(t *testing.T) {
			o := smallStorm(fault, haproxyConfig)
			figures := stormWithSickServer(t, o)
			for _, kind := range []string{"get", "head", "list"} {
				same(t, "whether there was a "+kind, figures.Load.ByKind[kind].Count > 0, true)
				must(t, waitedOver(singleFaultLimit, kind, figures.Load.ByKind[kind]))
			}
			// The writes that the victim has wait for it.
			must(t, waitedOver(singleFaultLimit+o.Outage, "call", figures.Span))
		})
	}
}

func TestHAProxyLetsAStoppingServerFinish(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, Adjust: withDefaultNotice})
	must(t, c.user("s1").createBucket("files"))
	direct := c.Process("s1").Endpoint
	c.Process("s1").Endpoint = behindHAProxy(t, direct)

	body := content(0, 3<<20)
	rest, feed := io.Pipe()
	upload := c.signed("s1", http.MethodPut, "files/slow", io.MultiReader(bytes.NewReader(body[:1<<20]), rest))
	upload.ContentLength = int64(len(body))
	answered := make(chan int, 1)
	go func() {
		status, _ := send(upload)
		_ = rest.Close()
		answered <- status
	}()
	_, err := feed.Write(body[1<<20 : 2<<20])
	must(t, err)
	time.Sleep(time.Second) // for the balancer to pass it on

	exited := make(chan error, 1)
	go func() { exited <- c.Terminate("s1") }()
	c.awaitStatus(c.Process("s1").Endpoint+"/-/live", http.StatusServiceUnavailable) // the balancer has no server for new requests
	time.Sleep(7 * time.Second)                                                      // past the notice, and long enough for the balancer to find a port closed
	_, err = feed.Write(body[2<<20:])
	must(t, errors.Join(err, feed.Close(), <-exited))
	same(t, "the upload's status", <-answered, http.StatusOK)
	must(t, c.user("s2").expect("files", "slow", body))
}
