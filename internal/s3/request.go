package s3

import (
	"encoding/json"
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/cors"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/sys/connlimit"
)

// request is one request being served.
type request struct {
	*handler
	transport.Exchange

	claim   auth.Claim
	op      *operation  // once it has been picked
	resumes *ext.Ticket // by which a gateway goes on with a download, or nil
	dates   ext.Dates
	host    host
	source  *source // of a copy, once authorize has passed it
	trace   trace
	bill    bill
	date    time.Time // the answer's, once something has needed it

	// caller is what the backends are told of the request. Like access, it is set once the request is authenticated.
	caller   access.Caller
	access   *config.Key
	admitted config.Time // when that was
	config   *config.Config
	found    *config.Bucket // the bucket in that config, or nil

	// made is the version that the request has written, and copied the one that it has copied.
	made, copied record.VersionRef
	// copiedEarlier says that an earlier attempt has made the copy, so the version that it read is not known.
	copiedEarlier bool
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	q := &request{handler: h}
	h.port.Open(&q.Exchange, w, r)
	if q.HasTooManyHeaders() {
		q.begin()
		defer q.logAccess()
		q.trace.Status = http.StatusRequestHeaderFieldsTooLarge
		q.RefuseHeaders()
		return
	}
	if asksToShare(r) {
		q.share()
		return
	}
	if q.probe() {
		return
	}
	if h.Stopping.Enter() {
		defer h.Stopping.Leave()
	}
	q.begin()
	defer q.end()
	q.AwaitBody()
	err := q.serve()
	if q.access == nil {
		q.HurryBody()
	}
	if err != nil && q.access != nil && q.StillSending() {
		q.AnswerAndLinger(func() { q.fail(err) })
	} else if err != nil {
		q.fail(err)
	}
	q.SendSpooledAnswer()
}

// serve returns an error only if the response has not begun, so that the error can still be sent.
func (q *request) serve() (err error) {
	if err := q.ext.RefuseMisdirected(&q.Exchange); err != nil {
		return err
	}
	if q.replaced() {
		q.Set("Connection", "close") // so that a balancer takes the next attempt elsewhere
		return s3err.New(http.StatusServiceUnavailable, "ServiceUnavailable", "This process has been replaced. Nothing has changed; try another server.")
	}
	if q.Query, err = sigv4.ParseQuery(q.R.URL.RawQuery); err != nil {
		return err
	}
	if err := ext.HideTail(&q.Exchange); err != nil {
		return err
	}
	if err := q.parsePath(); err != nil {
		return err
	}
	q.useConfig(q.Backend.Config())
	q.claim.ToSTS = auth.CallsSTS(&q.Exchange)
	if q.R.Method == http.MethodOptions {
		return q.preflight()
	}
	cors.SetHeaders(&q.Exchange, q.found)
	if q.config.Site.Standby && q.R.Header[extension.WorkerHeader] == nil {
		return q.refuseAsStandby() // before its key is judged, which may be one that only the primary has yet
	}
	if err := q.authenticate(); err != nil {
		return err
	}
	if q.claim.SessionEnded {
		return s3err.BadRequest("ExpiredToken", "The provided token has expired.")
	}
	if err := q.may(access.SignIn, nil, ""); err != nil {
		return err
	}
	if q.claim.ToSTS {
		return q.assumeRole()
	}
	if q.claim.Stranger && q.found.Publishes(q.Key) {
		defer connlimit.KeepStranger(q.R)()
	}
	if err := q.refuseAmbiguousHost(); err != nil {
		return err
	}
	if q.op, err = q.operation(); err != nil {
		return err
	}
	if err := q.admitToSite(q.op); err != nil {
		return err
	}
	if err := q.redeemTicket(q.op); err != nil {
		return err
	}
	if err := q.authorize(q.op); err != nil {
		return err
	}
	if err := q.openBill(); err != nil {
		return err
	}
	q.setStamp()
	q.setEncryption()
	return q.serveInTurn(q.op)
}

// parsePath takes the key exactly as it was sent: "a//b" and "../a" are keys like any other.
func (q *request) parsePath() error {
	path, rooted := strings.CutPrefix(q.R.URL.Path, "/")
	if !q.saysPathStyle() {
		q.host = parseHost(q.R.Host, q.Backend.Config())
	}
	q.Bucket, q.Key = q.host.bucket, path
	if q.Bucket == "" {
		q.Bucket, q.Key, _ = strings.Cut(path, "/")
	}
	if !rooted || q.Bucket == "" && path != "" {
		return s3err.BadRequest("InvalidURI", "The path must be /, /BUCKET or /BUCKET/KEY.")
	}
	return spec.CheckKey(q.Key)
}

// respond sends the status and headers. Its result is always nil, for operations to return.
func (q *request) respond(status int) error {
	q.responding(status)
	q.WriteHeader(status)
	return nil
}

func (q *request) respondWith(status int, contentType string, body []byte) error {
	q.Set("Content-Type", contentType)
	q.Set("Content-Length", strconv.Itoa(len(body)))
	_ = q.respond(status)
	q.WriteAnswer(body)
	return nil
}

// respondJSON sends a struct that encoding/json can marshal.
func (q *request) respondJSON(document any) error {
	body, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return q.respondWith(http.StatusOK, "application/json", body)
}

// respondXML sends a struct that encoding/xml can marshal.
func (q *request) respondXML(status int, document any) error {
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	if q.AnswerBegun() {
		q.trace.Status = status
		_, _ = q.Write(body) // if the client has gone, there is nobody to tell
		return nil
	}
	return q.respondWith(status, "application/xml", append([]byte(xml.Header), body...))
}
