package s3

import (
	"cmp"
	"net/http"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/spec"
)

// Access is a line of the access log. docs/operate/access-log.md describes its fields.
// None of them holds the query or a header but traceparent, where a signature may be.
type Access struct {
	Time        string   `json:"time"`
	AccessKey   string   `json:"access_key"`
	Session     string   `json:"session,omitempty"`
	Unverified  bool     `json:"unverified,omitempty"`
	Client      string   `json:"client"`
	Operation   string   `json:"operation"`
	Bucket      string   `json:"bucket"`
	Key         string   `json:"key"`
	Status      int      `json:"status"`
	Bytes       int64    `json:"bytes"`
	RequestID   string   `json:"request_id"`
	Wait        float64  `json:"wait_ms"`
	Duration    float64  `json:"duration_ms"`
	TraceParent string   `json:"traceparent,omitempty"`
	Error       string   `json:"error,omitempty"`
	Version     string   `json:"version_id,omitempty"`
	Source      string   `json:"source,omitempty"`
	Prefix      string   `json:"prefix,omitempty"`
	Deleted     []string `json:"deleted,omitempty"`
	Versions    []string `json:"deleted_versions,omitempty"`
	Failed      []string `json:"failed,omitempty"`
	Omitted     int      `json:"omitted_keys,omitempty"`
	Gateway     string   `json:"gateway,omitempty"`
	Resumed     bool     `json:"resumed,omitempty"`
}

// Abridged implements linelog.Abridger. The keys of a DeleteObjects can take megabytes.
func (a *Access) Abridged() any {
	short := *a
	short.Deleted, short.Versions, short.Failed, short.Omitted = nil, nil, nil, len(a.Deleted)+len(a.Failed)
	return &short
}

// noteDeletions keeps the outcomes of a DeleteObjects for its line.
func (t *trace) noteDeletions(files []keyToDelete, done []deleted, failures []error) {
	for i, file := range files {
		if failures[i] != nil {
			t.undeleted = append(t.undeleted, cut(file.Key, spec.MaxKeyBytes))
			continue
		}
		t.deleted = append(t.deleted, file.Key)
		t.versions = append(t.versions, cmp.Or(file.VersionID, done[i].marker.String()))
	}
	if cmp.Or(t.versions...) == "" {
		t.versions = nil
	}
}

func (q *request) logAccess() {
	if q.AccessLog == nil || q.preparesForGateway() {
		return
	}
	t := &q.trace
	line := &Access{
		Time:      q.answerDate().Truncate(time.Millisecond).Format(time.RFC3339Nano),
		AccessKey: q.loggedKey(), Session: q.sessionName(), Client: q.claim.Sender.Client.String(), Gateway: q.claim.Sender.Gateway,
		Operation: q.loggedOperation(), Bucket: cut(q.Bucket, maxBucketName), Key: q.loggedFile(),
		Status: t.Status, Bytes: q.bytesIn() + q.bytesOut(), RequestID: t.id(), Error: t.code,
		Wait: api.Milliseconds(t.Wait), Duration: api.Milliseconds(q.Watch.Elapsed()), TraceParent: q.traceParent(),
		Prefix: cut(q.Query.Get("prefix"), spec.MaxKeyBytes), Deleted: t.deleted, Versions: t.versions, Failed: t.undeleted,
	}
	line.Unverified = q.access == nil && line.AccessKey != ""
	if q.resumes != nil {
		line.AccessKey, line.Resumed = q.resumes.AccessKey, true
	}
	if !q.made.IsZero() || q.Query.Has(spec.VersionParam) {
		asked, _ := q.versionAsked() // what is no version's id is left out
		line.Version = cmp.Or(q.made, asked).String()
	}
	if header := q.Header(spec.CopySourceHeader); header != "" {
		if from, err := parseSource(header); err == nil {
			line.Source = cut(from.bucket, maxBucketName) + "/" + from.key
		}
	}
	q.AccessLog(line)
}

// The access log and the meters count the body of a PUT or a POST, and the answer of any other call.

func (q *request) uploads() bool {
	return q.R.Method == http.MethodPut || q.R.Method == http.MethodPost
}

func (q *request) bytesIn() int64 {
	if q.uploads() {
		return q.Received
	}
	return 0
}

func (q *request) bytesOut() int64 {
	if q.uploads() {
		return 0
	}
	return q.Sent
}

func cut(text string, most int) string { return text[:min(len(text), most)] }

// loggedKey leaves out what is no access key, since that may be a secret which was typed in its place.
func (q *request) loggedKey() string {
	if q.access != nil {
		return q.claim.AccessKey
	}
	claimed := cmp.Or(q.claim.AccessKey, q.claim.AccessKeyIn(&q.Exchange))
	if q.auth.IsAccessKey(claimed) {
		return claimed
	}
	return ""
}

// preparesForGateway reports whether the client's call is yet to come, and will have its own line.
func (q *request) preparesForGateway() bool {
	return q.claim.Sender.AddsReservation(&q.Exchange) && !extension.AnswersTheWrite(q.trace.Status, q.ResponseHeader())
}

// loggedOperation names the client's call, also if it was refused before its operation was picked.
func (q *request) loggedOperation() string {
	op := q.op
	switch {
	case q.R.Method == http.MethodOptions:
		return "Preflight"
	case q.claim.ToSTS:
		return "AssumeRole"
	case q.claim.Sender.AddsReservation(&q.Exchange):
		op = q.match(auth.ClientsMethod(&q.Exchange), extension.ReserveParam)
	case op == nil && q.config != nil: // so its path and query have been read
		op = q.match(q.R.Method)
	}
	if op == nil {
		return "Unknown"
	}
	return op.name
}
