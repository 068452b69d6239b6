package s3

import (
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/connlimit"
)

// source is the file that a copy reads.
type source struct {
	bucket, key string
	version     record.VersionRef
}

// authorize is the gate between a request and its operation. It is also the only place that reads a copy's source,
// so an operation can name no bucket but those that have passed here.
func (q *request) authorize(op *operation) error {
	q.caller.Bypass = q.bypass() // a presigned URL's parameters are headers by now
	need := op.need
	if need == access.Download && q.Query.Has(spec.VersionParam) {
		need = access.Read
	}
	err := q.may(need, q.found, q.nameFor(op))
	// rclone creates a bucket before it uploads, so a key that has the bucket is told that it exists.
	if op.name == "CreateBucket" && (err != nil || len(q.policy()) > 0) && q.finds(q.found) {
		return object.ErrBucketExists
	} else if err != nil {
		return err
	}
	if q.claim.Form != nil {
		if err := q.may(access.Write, q.found, q.nameFor(op)); err != nil {
			return err
		}
	}
	if q.R.Header[spec.CopySourceHeader] == nil {
		return q.permitSession(op)
	}
	from, err := parseSource(q.Header(spec.CopySourceHeader))
	if err != nil {
		return err
	}
	if err := q.may(access.Read, q.config.BucketNamed(from.bucket), from.key); err != nil {
		return err
	}
	q.source = from
	return q.permitSession(op)
}

// finds reports whether a bucket, which may be nil, exists and the caller may know of it.
func (q *request) finds(b *config.Bucket) bool {
	return b != nil && q.may(access.Find, b, "") == nil && q.policy().Reaches(b.Name)
}

// nameFor returns the file or the prefix that the request is about. It is empty for all of a bucket.
func (q *request) nameFor(op *operation) string {
	switch {
	case op.need == access.List:
		return q.Query.Get("prefix")
	case q.claim.Form != nil:
		return q.claim.Form.Fields.Get("Key")
	}
	return q.Key
}

// may judges the whole request by one instant. The backend judges it again before each change.
func (q *request) may(action access.Action, b *config.Bucket, name string) error {
	if q.auth.IsRoot(q.access) && b.IsForWorkers() {
		return nil
	}
	if err := access.Decide(q.access, q.admitted, access.Ask{Action: action, Bucket: b, Name: name}); err != nil {
		return err
	}
	return q.refuseTeamDuringRestore(action, b)
}

// bucketIn finds the request's bucket in a later config. There the name may belong to another team's new bucket.
func (q *request) bucketIn(cfg *config.Config, action access.Action) (*config.Bucket, error) {
	b := cfg.BucketNamed(q.Bucket)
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
	version, ok := record.ParseVersionRef(strings.TrimPrefix(query, spec.VersionParam+"="))
	if query != "" && (!ok || !strings.HasPrefix(query, spec.VersionParam)) {
		return nil, s3err.InvalidArgument("A copy's source may be followed only by ?versionId= and an id that Baton gave out.")
	}
	path, err := url.QueryUnescape(escaped) // as in S3, + is a space
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucket == "" || key == "" {
		return nil, s3err.InvalidArgument("A copy's source must be BUCKET/KEY, percent-encoded.")
	}
	return &source{bucket, key, version}, spec.CheckKey(key)
}

// authenticate sets the caller, and the config by which it is judged.
func (q *request) authenticate() error {
	key, cfg, err := q.auth.Authenticate(&q.Exchange, &q.claim, q.host.bucket, q.config)
	if err != nil {
		return err
	}
	q.access = key
	q.useConfig(cfg)
	if q.auth.IsRoot(key) {
		key = nil
	}
	q.identify(key)
	if q.claim.Stranger {
		return nil
	}
	return q.keepConnection()
}

// keepConnection counts the request among its key's.
func (q *request) keepConnection() error {
	if connlimit.KeepFor(q.R, q.claim.AccessKey) {
		return nil
	}
	q.Set("Connection", "close")
	return s3err.New(http.StatusServiceUnavailable, "SlowDown",
		"This access key has nearly all of the server's connections, or of its room for large headers. Nothing has changed; try again.")
}

// useConfig makes cfg the request's config, and looks its bucket up there.
func (q *request) useConfig(cfg *config.Config) {
	if cfg != q.config {
		q.config, q.found = cfg, cfg.BucketNamed(q.Bucket)
	}
}

// identify notes whose the request is, which bucket it is for, and when it came.
func (q *request) identify(key *config.Key) {
	c := access.Caller{Key: key}
	if q.R.Method != http.MethodGet && q.R.Method != http.MethodHead {
		c.Bucket, c.Abandoned, c.Call = q.Bucket, q.Abandoned, q.Header(extension.CallHeader)
		c.Keeps = q.keeping()
		if q.R.Header[extension.ReservationHeader] != nil {
			c.Outlasted = func() bool { return q.source != nil || q.dates.HeldUp() }
			c.InDoubt = q.R.Header[extension.InDoubtHeader] != nil
		}
		if step := q.Query.Get(extension.RestoreParam); step != "" {
			c.Fills, c.Snapshot = step == extension.RestoreFill, q.Query.Get(extension.SnapshotParam)
			c.Unmetered = key == nil && (c.Fills || step == extension.RestoreLost)
			c.Born, _ = strconv.ParseInt(q.Query.Get(extension.BornParam), 10, 64) // without it, the name alone says which bucket
		}
		q.ext.Follow(&q.Exchange, &q.dates, &c)
		if q.found != nil {
			c.Found = q.found.ID
		}
	}
	if key == nil && q.signsAsWorker() {
		c.Worker, c.Unmetered = true, true
	}
	q.caller, q.admitted = c, config.TimeOf(q.Now())
}

// redeemTicket has the rest of a download judged as the holder of its ticket would be now.
func (q *request) redeemTicket(op *operation) error {
	if op.target != onKey || op.method != http.MethodGet || op.selector != "" {
		return nil
	}
	q.resumes = q.ext.TicketOf(&q.Exchange, q.downloader(), q.access)
	if q.resumes == nil {
		return nil
	}
	// A policy lets nobody name a version, but the ticket covers only bytes that its holder was given.
	public := q.Query.Has(spec.VersionParam) && q.found.Publishes(q.Key)
	holder, err := q.auth.HolderOf(q.resumes.AccessKey, q.config, q.found, public, q.admitted)
	if err == nil {
		q.access, q.caller.Key = holder, holder
	}
	return err
}

func (q *request) downloader() ext.Download {
	return ext.Download{Bucket: q.found, AccessKey: q.claim.AccessKey, Resumes: q.resumes}
}
