package s3

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/expiry"
	"baton.example/baton/internal/s3/s3err"
)

func (q *request) putBucketLifecycle() error {
	var document expiry.Document
	if err := q.readDocument(expiry.MaxBytes, &document); err != nil {
		return err
	}
	rules, err := document.Parse(q.Header(expiry.TransitionSizeHeader), q.trace.id())
	if err != nil {
		return err
	}
	if err := q.setLifecycle(rules); err != nil {
		return err
	}
	q.Set(expiry.TransitionSizeHeader, expiry.TransitionSize(rules))
	return q.respond(http.StatusOK)
}

func (q *request) getBucketLifecycle() error {
	b, err := q.latestBucket()
	if err != nil {
		return err
	}
	if len(b.Lifecycle) == 0 {
		return s3err.New(http.StatusNotFound, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle rules.")
	}
	q.Set(expiry.TransitionSizeHeader, expiry.TransitionSize(b.Lifecycle))
	return q.withDocument(q.Bucket, config.BulkOfLifecycle(b.Lifecycle), func() error {
		return q.respondXML(http.StatusOK, expiry.Show(b.Lifecycle))
	})
}

func (q *request) deleteBucketLifecycle() error {
	if err := q.setLifecycle(nil); err != nil {
		return err
	}
	return q.respond(http.StatusNoContent)
}

// setExpiration says when a rule will expire the request's current file, which has a date.
func (q *request) setExpiration(date int64) {
	if q.found == nil {
		return
	}
	var first config.Time
	for _, r := range q.found.Lifecycle {
		at := r.Date
		if r.Days > 0 {
			at = config.TimeOf(time.Unix(0, date).UTC().AddDate(0, 0, int(r.Days)).Add(time.Second))
		}
		if at != 0 && !r.Disabled && strings.HasPrefix(q.Key, r.Prefix) && (first == 0 || at < first) {
			first = at
			q.Set("X-Amz-Expiration",
				fmt.Sprintf(`expiry-date=%q, rule-id=%q`, at.Std().UTC().Format(http.TimeFormat), url.PathEscape(r.ID)))
		}
	}
}
