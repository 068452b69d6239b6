// Package routing tests the Go client against real S3 front ends, which its own module cannot import.
package routing

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/s3test"
	frontend "baton.example/baton/internal/s3"
	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/server/access"
)

const bucket = "files"

// These two are as docs/reference/client.md states them.
const (
	quietSpan  = 250 * time.Millisecond // ample for a silent server to be probed
	hugeUpload = 1 << 20                // the size above which an upload is never hedged
)

// fault stands between the network and the front end of server id, counted from 1.
type fault func(id int, w http.ResponseWriter, r *http.Request, front http.Handler)

// arrival is a request for a file that reached a server.
type arrival struct {
	id            int
	method, token string
	once          bool
}

// cluster is six front ends on one backend, with a bucket on servers 1 to 3, and a client that knows its routes.
type cluster struct {
	*testing.T
	backend *s3test.Backend
	old     atomic.Bool // see startOld
	servers []*httptest.Server
	options client.Options
	client  *client.Client
	sdk     *s3.Client
	// refusesToShare has the servers answer a gateway's handshake as those of 0.6.0 do. No fault meets a handshake.
	refusesToShare atomic.Bool
	sharedCalls    atomic.Int64

	mu       sync.Mutex
	fault    fault
	arrivals []arrival
	shared   map[int][]net.Conn // by server
	skew     time.Duration      // of the client's clock
	skipped  time.Duration      // by all clocks but the SDK's
}

func start(t *testing.T) *cluster { return startWith(t, client.Options{}) }

// startWithoutHedges is for tests that count attempts, to which a slow machine would add.
func startWithoutHedges(t *testing.T) *cluster { return startWith(t, client.Options{NoHedges: true}) }

// clusters counts those that have been started.
var clusters atomic.Uint32

func startWith(t *testing.T, options client.Options) *cluster {
	t.Parallel()
	// Each cluster has a loopback address of its own, or another's server could take the port of one that a test has closed.
	n := clusters.Add(1)
	address := &net.TCPAddr{IP: net.IPv4(127, 1, byte(n>>8), byte(n))}
	return startOn(t, options, func() net.Listener {
		listener, err := net.ListenTCP("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		return listener
	})
}

// startOld starts a cluster that reserves only plain PUTs and DELETEs, as 0.2.0 does. No greeting keeps a client from one.
func startOld(t *testing.T, options client.Options) *cluster {
	c := startWith(t, options)
	c.old.Store(true)
	return c
}

// reservesMoreThanAPlainWrite reports whether 0.2.0 answers a request with 501.
func reservesMoreThanAPlainWrite(r *http.Request) bool {
	return r.URL.Query().Has(extension.ReserveParam) &&
		(r.Header["If-Match"] != nil || r.Header["If-None-Match"] != nil || r.Header["X-Amz-Copy-Source"] != nil)
}

func startOn(t *testing.T, options client.Options, listen func() net.Listener) *cluster {
	c := &cluster{T: t, shared: map[int][]net.Conn{}}
	var endpoints []string
	for range 6 {
		s := &httptest.Server{Listener: listen()}
		c.servers, endpoints = append(c.servers, s), append(endpoints, "http://"+s.Listener.Addr().String())
	}
	c.backend = s3test.NewBackend(endpoints...)
	c.must(c.backend.CreateBucket(access.Caller{}, bucket))
	spooled, err := spool.Open(t.TempDir())
	c.must(err)
	t.Cleanup(func() { _ = spooled.Close() })
	for i, s := range c.servers {
		s.Config = frontend.NewServer(frontend.Options{
			Backend: c.backend, Credentials: sigv4.Credentials{AccessKey: "access", SecretKey: "secret"},
			ReservationKey: []byte("key"), Now: c.now, Log: slog.New(slog.DiscardHandler), Spool: spooled,
			SecretOf: map[uint64]func(string) string{0: secretOf},
		})
		s.Config.Handler = c.intercept(i+1, s.Config.Handler)
		s.Config.ConnState = func(conn net.Conn, state http.ConnState) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if state == http.StateHijacked {
				c.shared[i+1] = append(c.shared[i+1], conn)
			}
		}
		s.Start()
		t.Cleanup(func() { c.kill(i + 1) })
	}
	options.Endpoints, options.AccessKey, options.SecretKey = endpoints[5:], "access", "secret"
	options.Now = func() time.Time {
		c.mu.Lock()
		defer c.mu.Unlock()
		return time.Now().Add(c.skipped + c.skew)
	}
	c.options = options
	c.client, err = client.New(options)
	c.must(err)
	t.Cleanup(c.client.Close)
	noBackoff := retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) { return 0, nil })
	c.sdk = s3.New(s3.Options{Retryer: retry.NewStandard(func(o *retry.StandardOptions) { o.Backoff = noBackoff })}, c.client.Configure)
	c.must(c.put("k", strings.NewReader("old")))
	c.eventually("routes are fetched", func() bool { return c.client.Stats().Fetches > 0 })
	return c
}

func (c *cluster) kill(id int) {
	c.servers[id-1].Close()
	c.breakSharedConnections(id)
}

// breakSharedConnections is needed since net/http forgets a connection that has been upgraded.
func (c *cluster) breakSharedConnections(id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.shared[id] {
		_ = conn.Close()
	}
}

func secretOf(accessKey string) string { return "the secret of " + accessKey }

// now is the servers' clock.
func (c *cluster) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Add(c.skipped)
}

func (c *cluster) skip(span time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.skipped += span
}

func (c *cluster) intercept(id int, front http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.mu.Lock()
		if strings.HasPrefix(r.URL.Path, "/"+bucket+"/") {
			c.arrivals = append(c.arrivals, arrival{id, r.Method, r.Header.Get(extension.ReservationHeader), r.Header[extension.OnceHeader] != nil})
		}
		fault := c.fault
		c.mu.Unlock()
		if cameShared(w) {
			c.sharedCalls.Add(1)
		}
		switch handshake := r.Header["Upgrade"] != nil; {
		case handshake && c.refusesToShare.Load():
		case handshake:
			front.ServeHTTP(w, r)
		case c.old.Load() && reservesMoreThanAPlainWrite(r):
			w.WriteHeader(http.StatusNotImplemented)
		case fault == nil:
			front.ServeHTTP(w, r)
		default:
			fault(id, w, r, front)
		}
	})
}

// inject sets the fault, and forgets the arrivals so far.
func (c *cluster) inject(f fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fault, c.arrivals = f, nil
}

// injectFirst hands the first n requests with a method to f.
func (c *cluster) injectFirst(n int, method string, f fault) {
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		c.mu.Lock()
		hit := r.Method == method && n > 0
		if hit {
			n--
		}
		c.mu.Unlock()
		if hit {
			f(id, w, r, front)
		} else {
			front.ServeHTTP(w, r)
		}
	})
}

func (c *cluster) arrived(method string) []arrival {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.arrivals), func(a arrival) bool { return a.method != method })
}

// pause holds a request until the test ends.
func (c *cluster) pause() {
	<-c.Context().Done()
	panic(http.ErrAbortHandler)
}

// loseTheAnswer serves a request and then breaks the connection.
func loseTheAnswer(_ int, _ http.ResponseWriter, r *http.Request, front http.Handler) {
	r.Header.Del("Expect")
	front.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

func answer(status int) fault {
	return func(_ int, w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
	}
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("it never came true that " + what)
		}
	}
}

func (c *cluster) put(key string, body io.Reader) error {
	_, err := c.sdk.PutObject(c.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: body})
	return err
}

func (c *cluster) get(key string) (string, error) {
	out, err := c.sdk.GetObject(c.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: &key})
	if err != nil {
		return "", err
	}
	defer func() { _ = out.Body.Close() }()
	body, err := io.ReadAll(out.Body)
	return string(body), err
}

func (c *cluster) holds(key, want string) {
	c.Helper()
	if got, err := c.get(key); err != nil || got != want {
		c.Errorf("%s holds %.40q, %v; want %.40q", key, got, err, want)
	}
}

// plainPut goes through RoundTrip, unsigned. Unless open is nil, it is the request's GetBody.
func (c *cluster) plainPut(size int, body io.Reader, open func() io.Reader) (status int, err error) {
	r, err := http.NewRequestWithContext(c.Context(), http.MethodPut, "http://any.test/"+bucket+"/k", io.NopCloser(body))
	c.must(err)
	r.ContentLength = int64(size)
	if open != nil {
		r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(open()), nil }
	}
	response, err := c.client.RoundTrip(r)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

// trickle yields one byte at a time, each after a pause.
type trickle struct{ bytes.Reader }

func newTrickle(content string) io.Reader { return &trickle{*bytes.NewReader([]byte(content))} }

func (t *trickle) Read(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return t.Reader.Read(p[:1])
}
