package standby

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/remote"
)

// openUpload is one that a site lists.
type openUpload struct {
	Key       string
	ID        string `xml:"UploadId"`
	Initiated time.Time
}

// abortUploads ends those that killed workers have left of a key which is now current. They would use up its team's
// quota after a switch. A worker that is still sending one starts again.
func (p Pair) abortUploads(ctx context.Context, j job) error {
	page, _, err := p.To.uploads(ctx, j.Bucket, url.Values{"prefix": {j.Key}})
	if err != nil {
		return p.To.failure(err)
	}
	return p.abort(ctx, j, slices.DeleteFunc(page, func(u openUpload) bool { return u.Key != j.Key }))
}

// abort takes uploads that have been listed in a job's bucket.
func (p Pair) abort(ctx context.Context, j job, uploads []openUpload) error {
	if len(uploads) == 0 {
		return nil
	}
	j.Key = uploads[0].Key
	if _, err := p.reserve(ctx, j); err != nil { // the term has outlasted the listing, so none of them is of a later primary
		return err
	}
	for _, u := range uploads {
		abort := remote.Call{Method: http.MethodDelete, Bucket: j.Bucket, Key: u.Key, Query: url.Values{"uploadId": {u.ID}}}
		if _, err := p.To.Store.Ask(remote.Impatient(ctx), abort); err != nil && !remote.HasCode(err, "NoSuchUpload") {
			return p.To.failure(err)
		}
	}
	return nil
}

// endClientsUploads aborts those that were open when the standby stopped serving. Their clients have begun again at the
// other site, and cannot abort them, so they would use up quotas after a switch back.
func (w *worker) endClientsUploads(ctx context.Context) {
	v := w.view.Load()
	if v.released.IsZero() { // it has never served
		return
	}
	var group errgroup.Group
	group.SetLimit(listingsAtOnce)
	for b := range v.Standby.Buckets() {
		group.Go(func() error {
			for failures := 0; ctx.Err() == nil; failures++ {
				err := w.abortBefore(ctx, job{Bucket: b.Name, Term: w.term}, v.released)
				if err == nil || errors.Is(err, errNoBucket) || remote.HasCode(err, "NoSuchBucket") {
					break
				}
				w.warn(ctx, "abort the uploads from before the switch", err, "bucket", b.Name)
				pause(ctx, retryAfter(failures+1))
			}
			return nil
		})
	}
	_ = group.Wait() // each has gone on until it has succeeded
}

// abortBefore ends the uploads of a job's bucket that began before a time.
func (p Pair) abortBefore(ctx context.Context, j job, before time.Time) error {
	for query := (url.Values{}); ; {
		page, more, err := p.To.uploads(ctx, j.Bucket, query)
		if err != nil || len(page) == 0 {
			return p.To.failure(err)
		}
		last := page[len(page)-1]
		query = url.Values{"key-marker": {last.Key}, "upload-id-marker": {last.ID}}
		err = p.abort(ctx, j, slices.DeleteFunc(page, func(u openUpload) bool { return !u.Initiated.Before(before) }))
		if err != nil || !more {
			return err
		}
	}
}

// uploads returns a page of a bucket's.
func (s *Site) uploads(ctx context.Context, bucket string, query url.Values) (_ []openUpload, more bool, _ error) {
	query.Set("uploads", "")
	query.Set("encoding-type", "url")
	answer, err := s.Store.Do(remote.Impatient(ctx), remote.Call{Method: http.MethodGet, Bucket: bucket, Query: query})
	if err != nil {
		return nil, false, err
	}
	defer answer.Body.Close()
	var page struct {
		Upload      []openUpload
		IsTruncated bool
	}
	if err := xml.NewDecoder(answer.Body).Decode(&page); err != nil {
		return nil, false, err
	}
	for i, u := range page.Upload {
		if page.Upload[i].Key, err = url.QueryUnescape(u.Key); err != nil {
			return nil, false, err
		}
	}
	return page.Upload, page.IsTruncated, nil
}
