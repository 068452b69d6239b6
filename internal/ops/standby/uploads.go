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
	"baton.example/baton/internal/proto/config"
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
	isLater := func(u openUpload) bool { return !u.Initiated.Before(v.released) }
	var group errgroup.Group
	group.SetLimit(listingsAtOnce)
	for b := range v.Standby.Buckets() {
		group.Go(func() error {
			for failures := 0; ctx.Err() == nil; failures++ {
				err := w.abortAll(ctx, job{Bucket: b.Name, Term: w.term}, isLater)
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

// sweepFor bounds how long endWorkersUploads holds up a promotion.
const sweepFor = 2 * time.Second

// endWorkersUploads aborts those that killed workers have left. It comes just before a promotion, since afterwards
// only their dates would tell them from clients' uploads. A site that has not been paired has had no worker, and its
// clients may go on with theirs.
func (s *Site) endWorkersUploads(ctx context.Context, own *config.Config) error {
	ctx, cancel := context.WithTimeout(ctx, sweepFor)
	defer cancel()
	var has pairing
	if _, err := s.load(ctx, pairingFile, &has); err != nil || has.Term != own.Site.RoleAt {
		return err
	}
	var group errgroup.Group
	group.SetLimit(listingsAtOnce)
	for b := range own.Buckets() {
		group.Go(func() error {
			return Pair{To: s}.abortAll(ctx, job{Bucket: b.Name, Term: has.Term}, func(openUpload) bool { return false })
		})
	}
	return group.Wait()
}

// abortAll ends the uploads of a job's bucket, but for those that it spares.
func (p Pair) abortAll(ctx context.Context, j job, spares func(openUpload) bool) error {
	for query := (url.Values{}); ; {
		page, more, err := p.To.uploads(ctx, j.Bucket, query)
		if err != nil || len(page) == 0 {
			return p.To.failure(err)
		}
		last := page[len(page)-1]
		query = url.Values{"key-marker": {last.Key}, "upload-id-marker": {last.ID}}
		err = p.abort(ctx, j, slices.DeleteFunc(page, spares))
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
