package s3

import (
	"cmp"
	"net/http"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
)

// Access is a line of the access log. docs/operate/access-log.md describes its fields.
// None of them holds the query or a header, where a signature may be.
type Access struct {
	Time       string   `json:"time"`
	AccessKey  string   `json:"access_key"`
	Unverified bool     `json:"unverified,omitempty"`
	Client     string   `json:"client"`
	Operation  string   `json:"operation"`
	Bucket     string   `json:"bucket"`
	Key        string   `json:"key"`
	Status     int      `json:"status"`
	Bytes      int64    `json:"bytes"`
	RequestID  string   `json:"request_id"`
	Error      string   `json:"error,omitempty"`
	Version    string   `json:"version_id,omitempty"`
	Source     string   `json:"source,omitempty"`
	Prefix     string   `json:"prefix,omitempty"`
	Deleted    []string `json:"deleted,omitempty"`
	Versions   []string `json:"deleted_versions,omitempty"`
	Failed     []string `json:"failed,omitempty"`
	Omitted    int      `json:"omitted_keys,omitempty"`
	Gateway    string   `json:"gateway,omitempty"`
	Resumed    bool     `json:"resumed,omitempty"`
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
			t.undeleted = append(t.undeleted, cut(file.Key, maxKeyBytes))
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
		AccessKey: q.loggedKey(), Client: q.sender.Client.String(), Gateway: q.sender.gateway,
		Operation: q.loggedOperation(), Bucket: cut(q.bucket, maxBucketName), Key: cut(q.key, maxKeyBytes),
		Status: t.Status, Bytes: t.Sent, RequestID: t.id(), Error: t.code,
		Prefix: cut(q.query.Get("prefix"), maxKeyBytes), Deleted: t.deleted, Versions: t.versions, Failed: t.undeleted,
	}
	line.Unverified = q.access == nil && line.AccessKey != ""
	if q.resumes != nil {
		line.AccessKey, line.Resumed = q.resumes.accessKey, true
	}
	if q.r.Method == http.MethodPut || q.r.Method == http.MethodPost {
		line.Bytes = t.Received
	}
	if q.form != nil {
		line.Key = cut(q.form.fields.Get("Key"), maxKeyBytes)
	}
	if !q.made.IsZero() || q.query.Has(versionParam) {
		asked, _ := q.versionAsked() // what is no version's id is left out
		line.Version = cmp.Or(q.made, asked).String()
	}
	if header := q.header(copySourceHeader); header != "" {
		if from, err := parseSource(header); err == nil {
			line.Source = cut(from.bucket, maxBucketName) + "/" + from.key
		}
	}
	q.AccessLog(line)
}

func cut(text string, most int) string { return text[:min(len(text), most)] }

// loggedKey leaves out what is no access key, since that may be a secret which was typed in its place.
func (q *request) loggedKey() string {
	if q.access != nil {
		return q.claimed
	}
	claimed := cmp.Or(q.claimed, q.accessKey())
	isRoots := claimed == q.Credentials.AccessKey || q.Next != nil && claimed == q.Next.Credentials.AccessKey
	if _, named := config.ParseKeyID(claimed); named || isRoots {
		return claimed
	}
	return ""
}

// gatewayReserves reports whether the request is a reservation that a gateway has added to its client's write.
func (q *request) gatewayReserves() bool {
	reserves := q.r.Method == http.MethodPost && q.query.Has(extension.ReserveParam)
	return reserves && q.sender.gateway != "" && !q.sender.Reserves
}

// preparesForGateway reports whether the client's call is yet to come, and will have its own line.
func (q *request) preparesForGateway() bool {
	return q.gatewayReserves() && !extension.AnswersTheWrite(q.trace.Status, q.w.Header())
}

// loggedOperation names the client's call, also if it was refused before its operation was picked.
func (q *request) loggedOperation() string {
	op := q.op
	switch {
	case q.r.Method == http.MethodOptions:
		return "Preflight"
	case q.gatewayReserves():
		op = q.match(q.clientsMethod(), extension.ReserveParam)
	case op == nil && q.config != nil: // so its path and query have been read
		op = q.match(q.r.Method)
	}
	if op == nil {
		return "Unknown"
	}
	return op.name
}
