package s3

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/expiry"
	"baton.example/baton/internal/s3/s3err"
)

const expirationHeader = "X-Amz-Expiration"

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
	rule, at := q.firstRule(func(r *config.LifecycleRule) config.Time { return cmp.Or(daysAfter(date, r.Days), r.Date) })
	if rule != nil {
		q.Set(expirationHeader, fmt.Sprintf(`expiry-date=%q, rule-id=%q`, at, url.PathEscape(rule.ID)))
	}
}

// setAbort says when a rule will abort an upload of the request's key.
func (q *request) setAbort(id record.UploadID) {
	rule, at := q.firstRule(func(r *config.LifecycleRule) config.Time { return daysAfter(id.Created().UnixNano(), r.AbortDays) })
	if rule != nil {
		q.Set("X-Amz-Abort-Date", at)
		q.Set("X-Amz-Abort-Rule-Id", url.PathEscape(rule.ID))
	}
}

// daysAfter is zero for no days.
func daysAfter(date int64, days int32) config.Time {
	if days == 0 {
		return 0
	}
	return config.TimeOf(config.NextMidnight(config.Time(date)).Std().UTC().AddDate(0, 0, int(days)))
}

// firstRule returns the rule that acts first on the request's key, or nil, and an HTTP date. acts is zero if a rule never does.
func (q *request) firstRule(acts func(*config.LifecycleRule) config.Time) (first *config.LifecycleRule, date string) {
	if q.found == nil {
		return nil, ""
	}
	for i := range q.found.Lifecycle {
		r := &q.found.Lifecycle[i]
		if !r.Disabled && strings.HasPrefix(q.Key, r.Prefix) && acts(r) != 0 && (first == nil || acts(r) < acts(first)) {
			first = r
		}
	}
	if first == nil {
		return nil, ""
	}
	return first, acts(first).Std().UTC().Format(http.TimeFormat)
}
