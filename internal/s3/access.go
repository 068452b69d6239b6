package s3

import (
	"iter"
	"net/url"
	"slices"
	"strings"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

const copySourceHeader = "X-Amz-Copy-Source"

// source is the file that a copy reads.
type source struct {
	bucket, key string
	version     record.VersionRef
}

// authorize is the gate between a request and its operation. It is also the only place that reads a copy's source,
// so an operation can name no bucket but those that have passed here.
func (q *request) authorize(op *operation) error {
	need := op.need
	if need == access.Download && q.query.Has(versionParam) {
		need = access.Read
	}
	err := q.may(need, q.found, q.nameFor(op))
	// rclone creates a bucket before it uploads, so a key that has the bucket is told that it exists.
	if err != nil && op.name == "CreateBucket" && q.found != nil && q.may(access.Find, q.found, "") == nil {
		return object.ErrBucketExists
	} else if err != nil {
		return err
	}
	if q.form != nil {
		if err := q.may(access.Write, q.found, q.nameFor(op)); err != nil {
			return err
		}
	}
	if q.r.Header[copySourceHeader] == nil {
		return nil
	}
	from, err := parseSource(q.header(copySourceHeader))
	if err != nil {
		return err
	}
	if err := q.may(access.Read, q.config.BucketNamed(from.bucket), from.key); err != nil {
		return err
	}
	q.source = from
	return nil
}

// nameFor returns the file or the prefix that the request is about. It is empty for all of a bucket.
func (q *request) nameFor(op *operation) string {
	switch {
	case op.need == access.List:
		return q.query.Get("prefix")
	case q.form != nil:
		return q.form.fields.Get("Key")
	}
	return q.key
}

// may judges the whole request by one instant. The backend judges it again before each change.
func (q *request) may(action access.Action, b *config.Bucket, name string) error {
	if q.access == q.root.access && b.IsForWorkers() {
		return nil
	}
	if err := access.Decide(q.access, q.admitted, access.Ask{Action: action, Bucket: b, Name: name}); err != nil {
		return err
	}
	return q.refuseTeamDuringRestore(action, b)
}

// bucketIn finds the request's bucket in a later config. There the name may belong to another team's new bucket.
func (q *request) bucketIn(cfg *config.Config, action access.Action) (*config.Bucket, error) {
	b := cfg.BucketNamed(q.bucket)
	if err := q.may(action, b, ""); err != nil {
		return nil, err
	}
	if b == nil {
		return nil, coord.ErrNoSuchBucket
	}
	return b, nil
}

// visibleBuckets yields the buckets that the key may read, in order of name from the given one on.
func (q *request) visibleBuckets(cfg *config.Config, from string) iter.Seq[*config.Bucket] {
	if q.access.Admin || q.access.ReadsAll {
		return cfg.BucketsFrom(from)
	}
	var buckets []*config.Bucket
	for _, g := range q.access.Grants {
		if b := cfg.Bucket(g.Bucket); b != nil && b.Name >= from {
			buckets = append(buckets, b)
		}
	}
	slices.SortFunc(buckets, func(a, b *config.Bucket) int { return strings.Compare(a.Name, b.Name) })
	return slices.Values(buckets)
}

func parseSource(header string) (*source, error) {
	escaped, query, _ := strings.Cut(header, "?")
	version, ok := record.ParseVersionRef(strings.TrimPrefix(query, versionParam+"="))
	if query != "" && (!ok || !strings.HasPrefix(query, versionParam)) {
		return nil, invalidArgument("A copy's source may be followed only by ?versionId= and an id that Baton gave out.")
	}
	path, err := url.QueryUnescape(escaped) // as in S3, + is a space
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucket == "" || key == "" {
		return nil, invalidArgument("A copy's source must be BUCKET/KEY, percent-encoded.")
	}
	return &source{bucket, key, version}, checkKey(key)
}
