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

// need is the right that an operation requires on the bucket in its path. The zero value is invalid, and a server refuses to
// start if an operation has it, so nobody can add an operation and forget its right.
type need int

const (
	// needsKey is met by any valid key. The operation itself must show only the buckets that the key may read.
	needsKey need = iota + 1
	needsRead
	needsWrite
	needsAdmin
	// needsCreate is needsAdmin, but a key that has the bucket is told that it exists. rclone creates a bucket before it uploads.
	needsCreate
	// needsRoutes is needsRead, which a key that reads routes meets too.
	needsRoutes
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
	if err := q.require(op.need, q.found); err != nil {
		return err
	}
	if q.r.Header[copySourceHeader] == nil {
		return nil
	}
	from, err := parseSource(q.header(copySourceHeader))
	if err != nil {
		return err
	}
	if err := q.require(needsRead, q.config.BucketNamed(from.bucket)); err != nil {
		return err
	}
	q.source = from
	return nil
}

// require gives the same error for another team's bucket as for one that does not exist, so that names are not revealed.
func (q *request) require(n need, b *config.Bucket) error {
	switch right := q.access.RightOn(b); {
	case n == needsKey, n == needsRead && right >= config.Read, n == needsWrite && right >= config.Write, right == config.Admin:
		return nil
	case n == needsRoutes && (right >= config.Read || q.access.ReadsRoutes):
		return nil
	case n == needsCreate && right != config.NoRight && b != nil:
		return object.ErrBucketExists
	}
	return access.ErrDenied
}

// bucketIn finds the request's bucket in a later config. There the name may belong to another team's new bucket.
func (q *request) bucketIn(cfg *config.Config, n need) (*config.Bucket, error) {
	b := cfg.BucketNamed(q.bucket)
	if err := q.require(n, b); err != nil {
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
