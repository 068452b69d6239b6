// Package gateway serves S3 to stock clients, and hides failed servers from them.
//
// Routing, hedging, resuming and reserving are the Go client's. This package adds what a proxy needs: it holds bodies
// within a budget of memory, so that they can be sent again, and turns the client's errors into S3's answers.
// It verifies no signature and makes none.
package gateway

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/sys/connlimit"
)

const (
	headerWait     = 20 * time.Second
	idleWait       = time.Minute     // for any progress on a body, in either direction
	keepAlive      = 2 * time.Minute // longer than clients keep idle connections, so that they close first
	maxHeaderBytes = 32 << 10
)

// Options configure a Gateway. All but Domains are required.
type Options struct {
	Client *client.Client
	// Domains are those under which a host names a bucket.
	Domains []string
	// Memory is how many bytes of bodies all requests may hold between them. Further bodies are streamed.
	Memory int64
	Log    *slog.Logger
}

// Gateway is an http.Handler.
type Gateway struct {
	options  Options
	memory   budget
	stopping atomic.Bool
	answers  *prometheus.CounterVec
}

// New returns a gateway. It contacts no server.
func New(o Options) *Gateway {
	return &Gateway{options: o, memory: budget{limit: o.Memory}, answers: newAnswers()}
}

// Server returns a server for a TCP or TLS listener. It speaks HTTP/1 only, as the cluster's servers do.
func (g *Gateway) Server() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler: g, Protocols: &protocols, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: headerWait, IdleTimeout: keepAlive, ConnContext: withSocket,
		ErrorLog: slog.NewLogLogger(g.options.Log.Handler(), slog.LevelWarn),
	}
}

// BeginStop fails the readiness check, and has each connection closed after its next answer.
func (g *Gateway) BeginStop() { g.stopping.Store(true) }

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if g.stopping.Load() {
		w.Header().Set("Connection", "close")
	}
	peer := patient{control: http.NewResponseController(w), body: r.Body, answer: w}
	peer.allowWrite()
	bucket, key := locate(r.Host, r.URL.Path, g.options.Domains)
	switch {
	case r.URL.Path == extension.ReadyPath && r.URL.RawQuery == "" && r.Header["Authorization"] == nil:
		if g.stopping.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		bucket, key = "", "" // the gateway is ready if some server tells it so
	case key != "" && lacksLength(r):
		g.refuse(w, http.StatusLengthRequired, "MissingContentLength", "The request needs Content-Length.")
		return
	case r.ContentLength == 0 && strings.EqualFold(r.Header.Get("Expect"), "100-continue"):
		w.WriteHeader(http.StatusContinue) // net/http skips this, and botocore then misreads the next response
	}

	connlimit.Keep(r) // only a server can tell a stranger
	share := share{budget: &g.memory}
	defer share.release()
	out, err := outgoing(r, peer, &share)
	if err != nil {
		g.refuse(w, http.StatusBadRequest, "IncompleteBody", "The request's body broke off. Nothing has changed.")
		return
	}
	response, err := g.options.Client.Forward(out, client.Forwarded{
		Bucket: bucket, Key: key, Hold: share.take, Abandoned: func() bool { return hungUp(r) },
	})
	peer.allowWrite()
	if err != nil {
		g.fail(w, r, err)
		return
	}
	defer func() { _ = response.Body.Close() }()
	copyHeader(w.Header(), response.Header)
	g.respond(w, response.StatusCode)
	if _, err := io.Copy(peer, response.Body); err != nil {
		panic(http.ErrAbortHandler) // the client must not take a part of the body for the whole
	}
}

// fail answers as a server would: 503 says that nothing has changed, and 500 that something may have.
func (g *Gateway) fail(w http.ResponseWriter, r *http.Request, err error) {
	if r.Context().Err() == nil {
		g.options.Log.Warn("no server answered", "method", r.Method, "error", err)
	}
	if errors.Is(err, client.ErrIndeterminate) {
		g.refuse(w, http.StatusInternalServerError, "InternalError", "The write may or may not have taken effect.")
		return
	}
	g.refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable", "No server could serve this. Nothing has changed.")
}

func (g *Gateway) refuse(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/xml")
	g.respond(w, status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}
