//go:build browser

package test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

// behindNginx runs deploy/nginx.conf in front of the servers, under a main file that turns compression on.
func behindNginx(t *testing.T, endpoints ...string) (url, dir string) {
	port, release, err := local.FreePorts(1)
	must(t, err)
	t.Cleanup(release)
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", port)
	must(t, certs.IssueLoopback(local.CertFiles(dir), filepath.Join(dir, "ca.pem")))
	site, err := os.ReadFile("../deploy/nginx.conf")
	must(t, err)
	changes := []string{"listen 443", "listen " + address, "/etc/nginx/baton", dir, "/var/log/nginx", dir}
	// A single process never changes its user. But when root starts it, nginx still looks up the workers' user, whose default may
	// not exist.
	config := "user root; daemon off; master_process off; pid nginx.pid; events {} http {\naccess_log off; gzip on; gzip_types *;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += kind + "_temp_path " + kind + ";\n"
	}
	path := filepath.Join(dir, "nginx.conf")
	must(t, os.WriteFile(path, []byte(config+strings.NewReplacer(changes...).Replace(withServers(string(site), endpoints))+"}\n"), 0o600))
	flags := []string{"-p", dir, "-c", path, "-e", "stderr"}
	if out, err := exec.Command("nginx", append(flags, "-t")...).CombinedOutput(); err != nil {
		t.Fatalf("nginx: %v: %s", err, out)
	}
	nginx := exec.Command("nginx", flags...)
	nginx.Stderr, nginx.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Process.Kill(); _ = nginx.Wait() })
	(&cluster{t: t}).eventually(func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			err = conn.Close()
		}
		return err
	})
	return "https://" + address, dir
}

// withServers repeats each line of the first example server for every endpoint, and drops those of the other examples.
func withServers(site string, endpoints []string) string {
	var changed strings.Builder
	for line := range strings.Lines(site) {
		switch {
		case strings.Contains(line, "10.0.0.1:9000"):
			for _, endpoint := range endpoints {
				changed.WriteString(strings.Replace(line, "10.0.0.1:9000", strings.TrimPrefix(endpoint, "http://"), 1))
			}
		case !strings.Contains(line, "10.0.0."):
			changed.WriteString(line)
		}
	}
	return changed.String()
}

func TestNginxStartsInFrontOfAThousandServers(t *testing.T) {
	share(t)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	behindNginx(t, slices.Repeat([]string{server.URL}, 1000)...)
}

// throughNginx sends one request to a handler, by way of a new nginx and a connection that has been used before.
// If the handler drops it, both other servers are there for nginx to try.
func throughNginx(t *testing.T, method, body string, serve http.HandlerFunc) *http.Response {
	var endpoints []string
	for range 3 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/warm" {
				serve(w, r)
			}
		}))
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	url, dir := behindNginx(t, endpoints...)
	trust, err := certs.Trust(filepath.Join(dir, "ca.pem"))
	must(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}, Timeout: patience}
	send := func(method, path, body string) *http.Response {
		r, err := http.NewRequestWithContext(t.Context(), method, url+path, strings.NewReader(body))
		must(t, err)
		response, err := client.Do(r)
		must(t, err)
		return response
	}
	for range endpoints {
		must(t, send(http.MethodGet, "/warm", "").Body.Close())
	}
	return send(method, oddPath, body)
}

// oddPath is a path that nginx would normalize, unless its configuration prevents that.
const oddPath = "/bucket//a/../b%2Fc%20d?x-id=a+b"

// resendsReadsAndNoWrite tests a proxy. through sends it one request for oddPath, and returns the answer's status.
func resendsReadsAndNoWrite(t *testing.T, brokenOff int32, through func(t *testing.T, method, body string, serve http.HandlerFunc) int) {
	for _, test := range []struct {
		method, body   string
		sent, answered int32
	}{
		{http.MethodGet, "", 2, 200}, {http.MethodHead, "", 2, 200}, {http.MethodOptions, "", 2, 200},
		{http.MethodPut, "small", 1, brokenOff}, {http.MethodPut, "", 1, brokenOff}, {http.MethodDelete, "", 1, brokenOff}, {http.MethodPost, "small", 1, brokenOff},
	} {
		t.Run(test.method+" "+test.body, func(t *testing.T) {
			var sent atomic.Int32
			status := through(t, test.method, test.body, func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if r.RequestURI != oddPath || r.Method != test.method {
					t.Errorf("it arrived as %s %s", r.Method, r.RequestURI)
				}
				if sent.Add(1) == 1 {
					panic(http.ErrAbortHandler)
				}
			})
			if sent.Load() != test.sent || int32(status) != test.answered {
				t.Errorf("it was sent %d times, and answered with %d", sent.Load(), status)
			}
		})
	}
}

func TestNginxResendsReadsAndNoWrite(t *testing.T) {
	share(t)
	resendsReadsAndNoWrite(t, http.StatusBadGateway, func(t *testing.T, method, body string, serve http.HandlerFunc) int {
		response := throughNginx(t, method, body, serve)
		must(t, response.Body.Close())
		return response.StatusCode
	})
}

func TestNginxKeepsETagsStrong(t *testing.T) {
	share(t)
	response := throughNginx(t, http.MethodGet, "", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"tag"`)
		_, _ = io.WriteString(w, strings.Repeat("text ", 1000))
	})
	must(t, response.Body.Close())
	if etag := response.Header.Get("ETag"); etag != `"tag"` || response.Uncompressed {
		t.Errorf("the ETag is %s; compressed: %v", etag, response.Uncompressed)
	}
}

func TestNginxPassesTheLargestHeaderOfAnAnswer(t *testing.T) {
	share(t)
	response := throughNginx(t, http.MethodGet, "", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Disposition", strings.Repeat("x", 41<<10))
		w.Header().Set("Location", r.Header.Get("X-Forwarded-Proto"))
	})
	must(t, response.Body.Close())
	same(t, "the status", response.StatusCode, http.StatusOK)
	same(t, "the scheme", response.Header.Get("Location"), "https")
}

// nginx avoids a server for 10 s after one failure. A redeploy can pass all of them in less.
func TestNginxServesOnceEveryServerHasFailedAndIsBack(t *testing.T) {
	share(t)
	var failing atomic.Bool
	var endpoints []string
	for range 3 {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if failing.Load() {
				panic(http.ErrAbortHandler)
			}
		}))
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	url, dir := behindNginx(t, endpoints...)
	trust, err := certs.Trust(filepath.Join(dir, "ca.pem"))
	must(t, err)
	status := func(method string) int {
		r, err := http.NewRequestWithContext(t.Context(), method, url+"/files/k", nil)
		must(t, err)
		response, err := (&http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}).RoundTrip(r)
		must(t, err)
		must(t, response.Body.Close())
		return response.StatusCode
	}
	failing.Store(true)
	same(t, "the status while all fail", status(http.MethodGet), http.StatusBadGateway)
	failing.Store(false)
	same(t, "a read's status", status(http.MethodGet), http.StatusOK)
	same(t, "a write's status", status(http.MethodPut), http.StatusOK)
}
