//go:build browser

package test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

const haproxyConfig = "../deploy/haproxy.cfg"

func behindHAProxy(t *testing.T, endpoints ...string) string {
	url, stop, err := storm.StartHAProxy(t.Context(), haproxyConfig, t.TempDir(), endpoints)
	must(t, err)
	t.Cleanup(stop)
	return url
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
	check := exec.Command("haproxy", "-c", "-dW", "-f", filepath.Join(dir, "haproxy.cfg")) // it only reads the file
	must(t, os.WriteFile(check.Args[4], []byte(strings.ReplaceAll(read(haproxyConfig), "/etc/haproxy", dir)), 0o600))
	if out, err := check.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestHAProxyResendsReadsAndNoWrite(t *testing.T) {
	type socketKey struct{}
	resendsReadsAndNoWrite(t, http.StatusInternalServerError, func(t *testing.T, method, body string, serve http.HandlerFunc) int {
		server := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/-/balancer" {
				// A server that dies resets its connections.
				_ = r.Context().Value(socketKey{}).(*net.TCPConn).SetLinger(0)
				serve(w, r)
			}
		})
		first, second := httptest.NewUnstartedServer(server), httptest.NewUnstartedServer(server)
		for _, stub := range []*httptest.Server{first, second} {
			stub.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, socketKey{}, c) }
			stub.Start()
			t.Cleanup(stub.Close)
		}
		r, err := http.NewRequestWithContext(t.Context(), method, behindHAProxy(t, first.URL, second.URL)+oddPath, strings.NewReader(body))
		must(t, err)
		status, _ := send(r)
		return status
	})
}

func TestHAProxyFailsNoCallWhenAServerFreezes(t *testing.T) {
	t.Parallel()
	for _, fault := range []storm.Fault{storm.Pause, storm.Cut} {
		t.Run(string(fault), func(t *testing.T) { stormWithSickServer(t, fault, haproxyConfig) })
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
