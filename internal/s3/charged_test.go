package s3

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/upload"
)

// manyParts completes any upload, of which so many parts are stored.
type manyParts struct {
	Multipart
	stored *int
}

func (m manyParts) Complete(_ access.Caller, c upload.Completion) (record.Record, error) {
	return record.Record{}, c.Listed(*m.stored)
}

func TestLongListsOfPartsWaitForMemory(t *testing.T) {
	parts := manyParts{stored: new(int)}
	f := start(t, func(f *fixture) { f.limits.Admission, f.multipart = time.Millisecond, parts })
	expect := func(want, named, stored int) {
		t.Helper()
		var list strings.Builder
		for i := range named {
			fmt.Fprintf(&list, "<Part><PartNumber>%d</PartNumber><ETag>0</ETag></Part>", i+1)
		}
		*parts.stored = stored
		body := "<CompleteMultipartUpload>" + list.String() + "</CompleteMultipartUpload>"
		if r := f.do(http.MethodPost, "/files/k?uploadId=x", body); r.status != want {
			t.Errorf("%d parts of %d: %d %s, want %d", named, stored, r.status, r.code, want)
		}
	}
	documents, places := f.server.Config.Handler.(*handler).documents, f.limits.BodyBytes/heavyBytes
	for range places + 1 { // each gives its place back
		expect(http.StatusOK, 1, maxParts)
	}
	f.occupy(documents.heavy, places)
	expect(http.StatusServiceUnavailable, maxParts, 0)
	expect(http.StatusServiceUnavailable, 1, maxParts)
	expect(http.StatusOK, 1000, 1000)
	f.occupy(documents.light, f.limits.BodyBytes/lightBytes)
	expect(http.StatusOK, 100, 100)
}

// manyChanges answers a pass with so many files.
type manyChanges struct {
	Changes
	files *int
}

func (m manyChanges) Pass(c access.Caller, _ api.Pass) (_ *api.Passed, err error) {
	for i := 0; i < *m.files && err == nil && c.Listing != nil; i++ {
		err = c.Listing(&coord.Listed{Name: "k"})
	}
	return new(api.Passed), err
}

func TestPassesWaitForMemory(t *testing.T) {
	f := start(t, func(f *fixture) { f.limits.Admission = time.Millisecond })
	h, feed := f.server.Config.Handler.(*handler), manyChanges{files: new(int)}
	h.Changes = feed
	expect := func(want, files int) {
		t.Helper()
		*feed.files = files
		if r := f.do(http.MethodPost, "/?baton-changes", "{}"); r.status != want {
			t.Errorf("a pass of %d files: %d %s, want %d", files, r.status, r.code, want)
		}
	}
	places := f.limits.BodyBytes / heavyBytes
	for range places + 1 { // each gives its place back
		expect(http.StatusOK, 10_000)
	}
	f.occupy(h.documents.heavy, places)
	expect(http.StatusServiceUnavailable, 10_000)
	expect(http.StatusOK, 1000)
	f.occupy(h.documents.light, f.limits.BodyBytes/lightBytes)
	expect(http.StatusServiceUnavailable, 0)
}

// shortPages ends each page that has a bound on its time before the first file, unless it begins there.
type shortPages struct{ Backend }

func (b shortPages) List(c access.Caller, bucket string, s coord.Selection) (coord.Page, error) {
	page, err := b.Backend.List(c, bucket, s)
	if s.Within > 0 && len(page.Files) > 0 && s.From < page.Files[0].Name {
		return coord.Page{Next: page.Files[0].Name}, err
	}
	return page, err
}

func TestAPageThatEndsEarlyIsTruncated(t *testing.T) {
	f := start(t)
	f.put("k", "text")
	h := f.server.Config.Handler.(*handler)
	h.Backend = shortPages{h.Backend}
	expect := func(query string, wants ...string) {
		t.Helper()
		body := f.do(http.MethodGet, "/files"+query, "").body
		for _, want := range wants {
			if !strings.Contains(body, want) {
				t.Errorf("%q lacks %s: %s", query, want, body)
			}
		}
	}
	expect("?list-type=2", "<IsTruncated>true<", "<KeyCount>0<", "<NextContinuationToken>"+pageToken("k")+"<")
	expect("?list-type=2&continuation-token="+pageToken("k"), "<IsTruncated>false<", "<Key>k<")
	expect("", "<IsTruncated>false<", "<Key>k<") // the first version has no token, so it must go on
}

// firstOnly ends each page that has a bound on its time after its first file.
type firstOnly struct{ Backend }

func (b firstOnly) List(c access.Caller, bucket string, s coord.Selection) (coord.Page, error) {
	if s.Within > 0 {
		s.Limit = 1
	}
	return b.Backend.List(c, bucket, s)
}

func TestAPageOfTheFirstListObjectsEndsEarlyToo(t *testing.T) {
	f := start(t)
	f.put("a", "text")
	f.put("b", "text")
	h := f.server.Config.Handler.(*handler)
	h.Backend = firstOnly{h.Backend}
	body := f.do(http.MethodGet, "/files", "").body
	if !strings.Contains(body, "<NextMarker>a<") || !strings.Contains(body, "<IsTruncated>true<") {
		t.Errorf("the page is %s", body)
	}
}
