package standby

import (
	"context"
	"encoding/xml"
	"net/http"
	"net/url"

	"baton.example/baton/internal/ops/remote"
)

// abortUploads ends those that killed workers have left of a key which is now current. They would use up its team's
// quota after a switch. A worker that is still sending one starts again.
func (p Pair) abortUploads(ctx context.Context, j job) error {
	ids, err := p.To.uploadsOf(ctx, j.Bucket, j.Key)
	if err != nil || len(ids) == 0 {
		return p.To.failure(err)
	}
	if _, err := p.reserve(ctx, j); err != nil { // the term has outlasted the listing, so none of them is a client's
		return err
	}
	for _, id := range ids {
		abort := remote.Call{Method: http.MethodDelete, Bucket: j.Bucket, Key: j.Key, Query: url.Values{"uploadId": {id}}}
		if _, err := p.To.Store.Ask(remote.Impatient(ctx), abort); err != nil && !remote.HasCode(err, "NoSuchUpload") {
			return p.To.failure(err)
		}
	}
	return nil
}

// uploadsOf returns the ids of up to a page of a key's open uploads.
func (s *Site) uploadsOf(ctx context.Context, bucket, key string) (ids []string, _ error) {
	query := url.Values{"uploads": {""}, "prefix": {key}, "encoding-type": {"url"}}
	answer, err := s.Store.Do(remote.Impatient(ctx), remote.Call{Method: http.MethodGet, Bucket: bucket, Query: query})
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	var page struct {
		Upload []struct {
			Key string
			ID  string `xml:"UploadId"`
		}
	}
	if err := xml.NewDecoder(answer.Body).Decode(&page); err != nil {
		return nil, err
	}
	for _, u := range page.Upload {
		if name, err := url.QueryUnescape(u.Key); err == nil && name == key {
			ids = append(ids, u.ID)
		}
	}
	return ids, nil
}
