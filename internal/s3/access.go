package s3

import (
	"net/http"
	"net/url"
	"strings"
)

// need is the right that an operation needs on the bucket in its path. The zero need is no need at all, and
// a server refuses to start with it, so no operation can be added without one.
type need int

const (
	// needsKey is met by any valid key. The operation itself must show only the buckets that the key may read.
	needsKey need = iota + 1
	needsRead
	needsWrite
	needsAdmin
)

const copySourceHeader = "X-Amz-Copy-Source"

// source is the file that a copy reads.
type source struct{ bucket, key string }

// authorize is the gate between a request and its operation. It is also the only place that reads a copy's source,
// so an operation can name no bucket but those that have passed here.
func (q *request) authorize(op *operation) error {
	if err := q.require(op.need, q.bucket); err != nil {
		return err
	}
	if q.r.Header[copySourceHeader] == nil {
		return nil
	}
	from, err := parseSource(q.header(copySourceHeader))
	if err != nil {
		return err
	}
	if err := q.require(needsRead, from.bucket); err != nil {
		return err
	}
	q.source = from
	return nil
}

// require gives one answer for a bucket that is another's and for one that does not exist.
func (q *request) require(n need, _ string) error {
	if n > q.granted {
		return &apiError{http.StatusForbidden, "AccessDenied", "The access key does not allow this."}
	}
	return nil
}

func parseSource(header string) (*source, error) {
	escaped, query, _ := strings.Cut(header, "?")
	if query != "" && query != "versionId=null" {
		return nil, invalidArgument("A copy's source may be followed only by ?versionId=null: buckets keep one version of each file.")
	}
	path, err := url.PathUnescape(escaped)
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucket == "" || key == "" {
		return nil, invalidArgument("A copy's source must be BUCKET/KEY, percent-encoded.")
	}
	return &source{bucket, key}, checkKey(key)
}
