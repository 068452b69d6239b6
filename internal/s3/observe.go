package s3

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"net/http"
	"time"
	"unsafe"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/s3/transport"
)

const (
	// livePath answers for as long as the port is open.
	livePath = "/-/live"
	// balancerPath is the readiness check of a balancer that breaks off the requests of a server which fails it.
	// A server that is stopping answers 404 there, since it can still finish its requests.
	balancerPath = "/-/balancer"
)

// Kind sorts requests into few enough classes to be a metric's label.
type Kind uint8

// The kinds. The first five are on a key.
const (
	KindGet Kind = iota
	KindHead
	KindPut
	KindDelete
	KindPost
	KindList
	KindOther // on a bucket or the service, or refused before its path was read
	Kinds
)

func (k Kind) String() string {
	return [...]string{"get", "head", "put", "delete", "post", "list", "other"}[k]
}

// Answer is a request that has been served.
type Answer struct {
	Kind           Kind
	Status         int
	Wait           time.Duration // from the call's arrival, at a gateway if it came through one, to the response's header
	Queued         time.Duration // the part of that spent waiting for a turn
	Received, Sent int64         // bytes of the bodies
	Limited        bool          // it was refused for its bucket's limit, which is no failure of the cluster's
}

// trace is what is noted of a request on its way.
type trace struct {
	Answer
	code  string // S3's, if the answer is an error
	cause error  // of that error
	// abandoned says that the client had hung up when the answer began.
	abandoned bool
	idHex     [16]byte // never changes once begin has returned
	// deleted and undeleted are the keys of a DeleteObjects, by their outcome.
	deleted, undeleted []string
	versions           []string // that each of deleted has named or made, if any has
}

func (t *trace) id() string { return unsafe.String(&t.idHex[0], len(t.idHex)) } // spares an allocation

// probe answers a load balancer, and reports whether the request was from one.
func (q *request) probe() bool {
	path := q.R.URL.Path
	if path != extension.ReadyPath && path != livePath && path != balancerPath || q.R.Method != http.MethodGet && q.R.Method != http.MethodHead {
		return false
	}
	cfg, signed := q.Backend.Config(), q.R.URL.RawQuery != "" || q.R.Header["Authorization"] != nil
	if bucket := parseHost(q.R.Host, cfg).bucket; bucket != "" && (signed || cfg.BucketNamed(bucket).Publishes(path[1:])) {
		return false // in a bucket that the host names, the path is a key like any other
	}
	status := http.StatusOK
	switch {
	case path == livePath:
	case path == balancerPath && q.stopping():
		status = http.StatusNotFound
		q.Stopping.NoteBalancer()
	case q.Unfit != nil && q.Unfit():
		status = http.StatusServiceUnavailable
	case q.stopping():
		status = http.StatusServiceUnavailable
		q.Set(extension.StoppingHeader, "true")
	case q.aside():
		status = http.StatusServiceUnavailable
	case cfg.Site.Standby && q.R.Header[extension.AskTimeHeader] != nil: // the write would follow
		status = http.StatusServiceUnavailable
	}
	q.ext.TellTime(&q.Exchange)
	ext.TellCluster(&q.Exchange, cfg)
	q.Set(extension.TailHeader, "true")
	_ = q.respond(status)
	return true
}

func (h *handler) stopping() bool { return h.Stopping.Begun() }

func (h *handler) aside() bool { return h.Aside != nil && h.Aside() }

func (q *request) begin() {
	q.claim.Sender = q.auth.SenderOf(q.R)
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], q.claim.Sender.Call)
	hex.Encode(q.trace.idHex[:], id[:])
	q.startWatch()
	q.Set("X-Amz-Request-Id", q.trace.id())
}

// responding is called just before the response's header is sent.
func (q *request) responding(status int) {
	q.trace.Status, q.trace.Wait = status, q.Watch.Elapsed()
	q.trace.abandoned = q.R.Context().Err() != nil
	// Caches compare this with Last-Modified, and SDKs correct their signatures by it.
	q.Set("Date", q.answerDate().Format(http.TimeFormat))
	q.tellTiming()
	if q.aside() {
		q.Set(extension.AsideHeader, "true")
	}
	if q.stopping() {
		// Closing an idle connection instead would race with the client's next request.
		q.Set("Connection", "close")
	}
}

func (q *request) end() {
	q.Close()
	t := &q.trace
	t.Kind, t.Received, t.Sent = q.kind(), q.Received, q.Sent
	if t.Status == 0 {
		t.Status, t.Wait = http.StatusInternalServerError, q.Watch.Elapsed() // it has panicked
	}
	q.Watch.Settle(t.Wait)
	if q.Observe != nil {
		t.Queued = q.Watch.Spent(transport.StepQueue)
		q.Observe(t.Answer)
	}
	q.settleBill()
	q.record()
	q.logAccess()
	q.logTrouble()
	if q.Log.Enabled(context.Background(), slog.LevelDebug) {
		// The query is left out, as it may hold a signature.
		q.log().Debug("request", "method", q.R.Method, "path", q.R.URL.Path, "status", t.Status, "wait", t.Wait,
			"received", t.Received, "sent", t.Sent, "client", q.claim.Sender.Client)
	}
}

func (q *request) log() *slog.Logger { return q.Log.With("request_id", q.trace.id()) }

func (q *request) kind() Kind {
	if q.Key == "" {
		if q.Bucket != "" && q.R.Method == http.MethodGet && !q.Query.Has(extension.RoutesParam) {
			return KindList
		}
		return KindOther
	}
	switch q.R.Method {
	case http.MethodGet:
		return KindGet
	case http.MethodHead:
		return KindHead
	case http.MethodPut:
		return KindPut
	case http.MethodDelete:
		return KindDelete
	case http.MethodPost:
		return KindPost
	}
	return KindOther
}
