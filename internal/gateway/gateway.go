// Package gateway serves S3 to stock clients, and hides failed servers from them.
//
// Routing, hedging, resuming and reserving are the Go client's. This package adds what a proxy needs. It keeps bodies
// within a budget of memory, so that they can be sent again. It knows how long each write has waited, for rule P1.
// And it turns the client's errors into S3's answers. It verifies no signature.
package gateway

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/cores"
	"baton.example/baton/internal/sys/proxies"
)

const (
	headerWait     = 20 * time.Second
	idleWait       = time.Minute      // for any progress on a body, in either direction
	keepAlive      = 2 * time.Minute  // longer than clients keep idle connections, so that they close first
	lingerFor      = 30 * time.Second // for the rest of a body that has been refused
	strangersWait  = 2 * time.Second  // takes the place of idleWait and lingerFor in the answer to a stranger
	confirmWait    = time.Second      // for Options.Confirmed, since the servers may just have come up
	maxHeaderBytes = 32 << 10
)

// Options configure a Gateway. All but Domains, Proxies and Confirmed are required.
type Options struct {
	// Client must have a Transport of this package.
	Client *client.Client
	// Confirmed, if set, is closed once the Client's key is known to read no files. No request is passed on before.
	Confirmed <-chan struct{}
	// Proxies are believed when they name a request's client.
	Proxies proxies.Trusted
	// Domains are those under which a host names a bucket.
	Domains []string
	// Memory is how many bytes of bodies all requests may hold between them. Further bodies are streamed.
	Memory int64
	Log    *slog.Logger
}

// Gateway is an http.Handler.
type Gateway struct {
	options  Options
	voucher  *extension.Voucher
	queue    *queue
	reads    readWindow
	memory   *budget
	buffers  *buffer.Pool
	stopping atomic.Bool
	clock    uint32 // with started, for extension.BeganHeader
	started  time.Time
	answers  *prometheus.CounterVec
	streamed prometheus.Counter
	sent     prometheus.Counter
}

// New returns a gateway. It contacts no server.
func New(o Options) (*Gateway, error) {
	q := newQueue(callsPerPass*cores.Count(), cores.NewPass())
	graceOfLink := func() time.Duration {
		if q.behind.Load() {
			return 0 // the cores are short, and a narrow window would give the reads' share of them to writes
		}
		return o.Client.Grace()
	}
	return &Gateway{
		queue: q, reads: newReadWindow(readsPerCore*cores.Count(), graceOfLink),
		options: o, memory: newBudget(o.Memory), buffers: buffer.NewPool(o.Memory / 8),
		answers: newAnswers(), streamed: newStreamed(), sent: newSent(),
		voucher: o.Client.Voucher(), clock: rand.Uint32(), started: time.Now(),
	}, nil
}

// connKey finds a request's net.Conn in its context.
type connKey struct{}

// Server returns a server for an arrival.Listener, or TLS on one. It speaks HTTP/1 only, as the cluster's servers do.
func (g *Gateway) Server() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler: g, Protocols: &protocols, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: headerWait, IdleTimeout: keepAlive,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, c)
		},
		ErrorLog: slog.NewLogLogger(g.options.Log.Handler(), slog.LevelWarn),
	}
}

// Behind reports whether calls wait in the queue, or for the window. It implements connlimit.Backlogged.
func (g *Gateway) Behind() bool { return g.queue.behind.Load() || g.reads.Load().Waiters > 0 }

// BeginStop fails the readiness check, and has each connection closed after its next answer.
func (g *Gateway) BeginStop() { g.stopping.Store(true) }

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if g.stopping.Load() {
		w.Header().Set("Connection", "close")
	}
	x := &exchange{Gateway: g, w: w, r: r, conn: r.Context().Value(connKey{}).(net.Conn)}
	x.bucket, x.key = locate(r.Host, r.URL.Path, g.options.Domains)
	x.expectsContinue = strings.EqualFold(r.Header.Get("Expect"), "100-continue")
	switch {
	case r.URL.Path == extension.ReadyPath && r.URL.RawQuery == "" && r.Header["Authorization"] == nil:
		if g.stopping.Load() && r.Header[extension.AskTimeHeader] == nil {
			w.Header().Set(extension.StoppingHeader, "true")
			x.respond(http.StatusServiceUnavailable)
			return
		}
		x.bucket, x.key = "", "" // the gateway is ready if some server tells it so
		x.lane = reserveLane     // or a balancer would take a backlog for a failure
	case r.ContentLength == 0 && x.expectsContinue:
		x.allowWrite()
		w.WriteHeader(http.StatusContinue) // net/http skips this, and botocore then misreads the next response
	}
	x.forward()
}
