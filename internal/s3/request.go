package s3

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/connlimit"
)

const (
	// strangersBodyWait lets a refused client that is quick with its body keep its connection.
	strangersBodyWait = time.Second
	// maxHeaderNames is more than the metadata of any file can have. net/http takes 100 bytes for each, however short.
	maxHeaderNames = 1200
)

// request is one request being served.
type request struct {
	*handler
	w    http.ResponseWriter
	r    *http.Request
	conn net.Conn

	sender      sender
	op          *operation // once it has been picked
	claimed     string     // the access key that the request names, once its signature is being checked
	resumes     *ticket    // by which a gateway goes on with a download, or nil
	host        host
	bucket, key string
	source      *source // of a copy, once authorize has passed it
	query       sigv4.Query
	payload     sigv4.Payload
	form        *form // nil unless the request is a browser's form

	trace   trace
	seat    admission.Seat
	turn    turn
	arrival *arrival.Request       // nil unless the request is a write
	tail    func() ([]byte, error) // reads the tail that follows the body, if one does
	heldUp  bool                   // that tail has a date, since a gateway has got no newer reservation in time
	dated   *datedWrite            // nil unless the request has come with a date
	answer  *backlog               // what the client has yet to take of a large document, or nil
	// answerBegun is set once keepWaiting has sent the status and the XML declaration.
	answerBegun bool
	moved       chan struct{} // by which a copy tells keepWaiting that it is not stuck
	date        time.Time     // the answer's, once something has needed it

	// caller is what the backends are told of the request. Like access, it is set once the request is authenticated.
	caller   access.Caller
	access   *config.Key
	admitted config.Time // when that was
	config   *config.Config
	found    *config.Bucket // the bucket in that config, or nil

	// values backs the response's header values, which would otherwise cost an allocation each.
	values [12]string
	used   int
	// made is the version that the request has written, and copied the one that it has copied.
	made, copied record.VersionRef
	// copiedEarlier says that an earlier attempt has made the copy, so the version that it read is not known.
	copiedEarlier bool
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	q := &request{handler: h, w: w, r: r, conn: r.Context().Value(connKey{}).(net.Conn)}
	if len(r.Header) > maxHeaderNames {
		q.begin()
		defer q.logAccess()
		q.trace.Status = http.StatusRequestHeaderFieldsTooLarge
		http.Error(w, "431 Request Header Fields Too Large", http.StatusRequestHeaderFieldsTooLarge)
		_ = q.conn.SetReadDeadline(time.Now())
		return
	}
	if q.probe() {
		return
	}
	if !h.Stopping.noticed.Load() {
		h.Stopping.earlier.Add(1)
		defer h.Stopping.earlier.Add(-1)
	}
	q.begin()
	defer q.end()
	if r.ContentLength != 0 {
		// This also covers what net/http does by itself: sending 100 Continue, and draining a refused body.
		_ = q.conn.SetDeadline(time.Now().Add(h.limits.idle))
	}
	err := q.serve()
	if q.access == nil && r.ContentLength != 0 {
		// A stranger's request must not hold memory while net/http waits for the rest of its body.
		_ = q.conn.SetReadDeadline(time.Now().Add(strangersBodyWait))
	}
	if err != nil && q.stillSending() {
		q.answerAndLinger(func() { q.fail(err) })
	} else if err != nil {
		q.fail(err)
	}
	q.sendSpooledAnswer()
}

// serve returns an error only if the response has not begun, so that the error can still be sent.
func (q *request) serve() (err error) {
	if q.r.ContentLength == 0 && q.expectsContinue() {
		// net/http skips this for an empty body, and botocore then misreads the connection's next response.
		q.w.WriteHeader(http.StatusContinue)
	}
	if err := q.refuseMisdirected(); err != nil {
		return err
	}
	if q.Refusal != nil && q.Refusal() != nil {
		q.set("Connection", "close") // so that a balancer takes the next attempt elsewhere
		return &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", "This process has been replaced. Nothing has changed; try another server."}
	}
	if q.query, err = sigv4.ParseQuery(q.r.URL.RawQuery); err != nil {
		return err
	}
	if err := q.hideTail(); err != nil {
		return err
	}
	if err := q.parsePath(); err != nil {
		return err
	}
	q.useConfig(q.Backend.Config())
	if q.r.Method == http.MethodOptions {
		return q.preflight()
	}
	q.setCORSHeaders()
	if q.config.Site.Standby && q.r.Header[extension.WorkerHeader] == nil {
		return q.refuseAsStandby() // before its key is judged, which may be one that only the primary has yet
	}
	if err := q.authenticate(); err != nil {
		return err
	}
	if err := cmp.Or(q.may(access.SignIn, nil, ""), q.refuseSessionToken()); err != nil {
		return err
	}
	if q.asksForPublicFile() {
		defer connlimit.KeepStranger(q.r)()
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
	q.setStamp()
	q.setEncryption()
	return q.serveInTurn(q.op)
}

// parsePath takes the key exactly as it was sent: "a//b" and "../a" are keys like any other.
func (q *request) parsePath() error {
	path, rooted := strings.CutPrefix(q.r.URL.Path, "/")
	if !q.saysPathStyle() {
		q.host = parseHost(q.r.Host, q.Backend.Config())
	}
	q.bucket, q.key = q.host.bucket, path
	if q.bucket == "" {
		q.bucket, q.key, _ = strings.Cut(path, "/")
	}
	if !rooted || q.bucket == "" && path != "" {
		return badRequest("InvalidURI", "The path must be /, /BUCKET or /BUCKET/KEY.")
	}
	return checkKey(q.key)
}

func checkKey(key string) error {
	if len(key) > maxKeyBytes {
		return badRequest("KeyTooLongError", "A key is at most 1,024 bytes.")
	}
	if !utf8.ValidString(key) {
		return badRequest("InvalidURI", "A key must be UTF-8.")
	}
	return nil
}

// header returns a request header by its canonical name. Repeats are joined, so that none is overlooked.
func (q *request) header(name string) string { return strings.Join(q.r.Header[name], ",") }

func (q *request) expectsContinue() bool {
	return strings.EqualFold(q.header("Expect"), "100-continue")
}

// set sets a response header under exactly the given spelling.
func (q *request) set(name, value string) {
	if q.used == len(q.values) {
		q.w.Header()[name] = []string{value}
		return
	}
	q.values[q.used] = value
	q.used++
	q.w.Header()[name] = q.values[q.used-1 : q.used : q.used]
}

// respond sends the status and headers. Its result is always nil, for operations to return.
func (q *request) respond(status int) error {
	q.allowWrite()
	q.responding(status)
	q.w.WriteHeader(status)
	return nil
}

func (q *request) respondWith(status int, contentType string, body []byte) error {
	q.set("Content-Type", contentType)
	q.set("Content-Length", strconv.Itoa(len(body)))
	_ = q.respond(status)
	q.writeAnswer(body)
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
	if q.answerBegun {
		q.trace.Status = status
		_, _ = q.Write(body) // if the client has gone, there is nobody to tell
		return nil
	}
	return q.respondWith(status, "application/xml", append([]byte(xml.Header), body...))
}
