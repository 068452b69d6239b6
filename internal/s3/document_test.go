package s3

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// taggedFiles lists a full page of files that have many tags.
type taggedFiles struct{ Backend }

func (taggedFiles) List(c access.Caller, _ string, s coord.Selection) (page coord.Page, _ error) {
	meta := record.Meta{Headers: record.WithTags(nil, record.Tags("a="+strings.Repeat("x", 1000)))}
	for i := range spec.MaxPageKeys {
		f := coord.Listed{Name: fmt.Sprint(s.Prefix, i), Record: record.Record{Live: true, Meta: meta}}
		if err := c.Listing(&f); err != nil {
			return page, err
		}
		page.Files = append(page.Files, f)
	}
	page.Last = true
	return page, nil
}

func TestLargeDocumentsWaitForMemory(t *testing.T) {
	f := start(t, func(f *fixture) { f.limits.Admission = time.Millisecond })
	h := f.server.Config.Handler.(*handler)
	h.Backend = taggedFiles{h.Backend}
	for i := range lightText/(2*entryBytes-1) + 1 {
		f.must(f.backend.CreateBucket(access.Caller{}, fmt.Sprintf("%063d", i)))
	}
	expect := func(want int, target string) {
		t.Helper()
		if r := f.do(http.MethodGet, target, ""); r.status != want {
			t.Errorf("%s: %d %s, want %d", target, r.status, r.code, want)
		}
	}
	large := func(want int) {
		t.Helper()
		expect(want, "/?baton-export")
		expect(want, "/")
		expect(want, "/files?prefix="+strings.Repeat("x", 500))
	}
	places := f.limits.BodyBytes / heavyBytes
	for range places + 1 { // each gives its place back
		large(http.StatusOK)
	}
	f.occupy(h.documents.heavy, places)
	large(http.StatusServiceUnavailable)
	expect(http.StatusOK, "/?max-buckets=100")
	expect(http.StatusOK, "/files") // it shows no tags
	f.occupy(h.documents.light, f.limits.BodyBytes/lightBytes)
	expect(http.StatusServiceUnavailable, "/files")
}

func TestCopiesThatLastShutOutNoDownload(t *testing.T) {
	f := start(t, func(f *fixture) { f.limits.BodyBytes, f.limits.Admission = 4*budget.StreamingBytes, time.Millisecond })
	text := strings.Repeat("x", 2*budget.StreamingBytes)
	f.put("k", text)
	staged, ending := make(chan struct{}), make(chan struct{})
	f.backend.write = func(w object.Write) (object.Staged, error) {
		staged <- struct{}{}
		<-ending
		return f.backend.Backend.Stage(access.Caller{}, w)
	}
	var copies sync.WaitGroup
	for range 2 {
		copies.Go(func() {
			if r := f.do(http.MethodPut, "/files/copy", "", spec.CopySourceHeader+": files/k"); r.status != http.StatusOK {
				t.Errorf("a copy: %d %s", r.status, r.body)
				staged <- struct{}{}
			}
		})
		<-staged
	}
	if r := f.do(http.MethodGet, "/files/k", ""); r.body != text {
		t.Errorf("a download: %d %s", r.status, r.code)
	}
	close(ending)
	copies.Wait()
}

func TestACopyGivesItsMemoryToThoseThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := budget.New(0, time.Hour)
		first := sourceSink{ctx: t.Context(), budget: b, memory: b.EmptyShare(""), left: 1 << 30}
		first.memory.TryGrow(budget.StreamingBytes)
		served := false
		go func() {
			s, err := b.Await(t.Context(), "", record.MaxBlobSize)
			served = err == nil
			s.Release()
		}()
		synctest.Wait()
		readsAhead, err := first.KeepingUp(), first.CatchUp()
		synctest.Wait()
		if readsAhead || err != nil || !served {
			t.Errorf("it reads ahead: %v, the other is served: %v, error: %v", readsAhead, served, err)
		}
	})
}
