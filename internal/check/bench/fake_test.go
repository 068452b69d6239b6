package bench

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// flaw is a way in which the fake store breaks a promise, on every flawEvery-th chance.
type flaw string

const (
	sound            flaw = "sound"
	failsAfterWrites flaw = "answers 500 after writing" // breaks no promise
	losesWrites      flaw = "loses writes"
	readsStale       flaw = "reads stale"
	resurrects       flaw = "resurrects"
	flipsBits        flaw = "flips a bit"
	mixesKeys        flaw = "returns another key's file"
	flipsWinners     flaw = "lets the lower version win"
	listsTooLittle   flaw = "leaves a file out of listings"
	ignoresCondition flaw = "ignores conditions"
	inventsETags     flaw = "invents ETags"

	flawEvery = 7
)

type fakeFile struct {
	body          []byte // nil once deleted
	etag, version string
	previous      *fakeFile
}

// fakeStore is as much of S3 as the load generator uses.
type fakeStore struct {
	flaw flaw

	mu      sync.Mutex
	files   map[string]*fakeFile
	last    *fakeFile
	writes  int
	chances int

	ignored atomic.Int64 // the writes that went through although another file had replaced the one they named
}

func startFake(t *testing.T, f flaw) (*fakeStore, Target) {
	s := &fakeStore{flaw: f, files: map[string]*fakeFile{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return s, Target{Endpoints: []string{server.URL}, AccessKey: "access", SecretKey: "secret", Client: Plain}
}

func (s *fakeStore) strikes(f flaw) bool {
	if s.flaw != f {
		return false
	}
	s.chances++
	return s.chances%flawEvery == 0
}

func refuse(w http.ResponseWriter, status int, code string) {
	http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
}

func (s *fakeStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	if s.flaw == ignoresCondition && r.Header.Get("If-Match") != "" {
		time.Sleep(swapPause) // or swappers that have drifted apart would take turns, and never race
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isBucket := strings.Count(r.URL.Path, "/") == 1
	switch {
	case isBucket && r.Method == http.MethodGet:
		s.list(w, r)
	case isBucket:
	case r.Method == http.MethodPut:
		s.write(w, r, body)
	case r.Method == http.MethodDelete:
		s.write(w, r, nil)
	default:
		s.read(w, s.files[r.URL.Path])
	}
}

func (s *fakeStore) write(w http.ResponseWriter, r *http.Request, body []byte) {
	old := s.files[r.URL.Path]
	live, match := old != nil && old.body != nil, r.Header.Get("If-Match")
	if (r.Header.Get("If-None-Match") != "" && live || match != "" && (!live || match != old.etag)) && s.flaw != ignoresCondition {
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		return
	}
	if live && match != "" && match != old.etag {
		s.ignored.Add(1)
	}
	s.writes++
	f := &fakeFile{body: body, etag: fmt.Sprintf(`"%x"`, md5.Sum(body)), version: fmt.Sprintf("%09d", s.writes), previous: old}
	if s.strikes(inventsETags) {
		f.etag = fmt.Sprintf(`"%032x"`, s.writes)
	}
	if s.strikes(flipsWinners) {
		f.version = "0"
	}
	if lost := body != nil && s.strikes(losesWrites) || body == nil && s.strikes(resurrects); !lost {
		s.files[r.URL.Path], s.last = f, f
	}
	if s.strikes(failsAfterWrites) {
		refuse(w, http.StatusInternalServerError, "InternalError")
		return
	}
	w.Header().Set("ETag", f.etag)
	w.Header().Set(versionHeader, f.version)
}

func (s *fakeStore) read(w http.ResponseWriter, f *fakeFile) {
	if f != nil && f.body != nil && f.previous != nil && s.strikes(readsStale) {
		f = f.previous
	}
	if s.strikes(mixesKeys) {
		f = s.last
	}
	if f == nil || f.body == nil {
		refuse(w, http.StatusNotFound, "NoSuchKey")
		return
	}
	body := slices.Clone(f.body)
	if s.strikes(flipsBits) {
		body[len(body)-1] ^= 1
	}
	w.Header().Set("ETag", f.etag)
	w.Header().Set(versionHeader, f.version)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body)
}

func (s *fakeStore) list(w http.ResponseWriter, r *http.Request) {
	type entry struct {
		Key, ETag string
		Size      int
	}
	type ListBucketResult struct {
		IsTruncated bool
		Contents    []entry
	}
	var page ListBucketResult
	query := r.URL.Query()
	limit, _ := strconv.Atoi(query.Get("max-keys"))
	for _, path := range slices.Sorted(maps.Keys(s.files)) {
		name, inBucket := strings.CutPrefix(path, r.URL.Path+"/")
		f := s.files[path]
		if !inBucket || f.body == nil || !strings.HasPrefix(name, query.Get("prefix")) || name <= query.Get("start-after") || s.strikes(listsTooLittle) {
			continue
		}
		page.IsTruncated = len(page.Contents) == limit
		if page.IsTruncated {
			break
		}
		page.Contents = append(page.Contents, entry{name, f.etag, len(f.body)})
	}
	_ = xml.NewEncoder(w).Encode(page)
}
