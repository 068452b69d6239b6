package mirror

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

const (
	bucket   = "files"
	pageKeys = 2
)

// fake is an S3 store in memory. Its clock stands still, so only a version tells two saves of the same bytes apart.
type fake struct {
	baton bool
	// meddle stands between the mirror and the store, which answers through serve.
	meddle func(r *http.Request, serve func() *http.Response) *http.Response
	// shown gives the keys of a listing from the sorted ones.
	shown func([]string) []string

	mu      sync.Mutex
	buckets map[string]map[string]*fakeFile
	uploads []*fakeFile
	writes  int
	// log has the key of each write. The feed no longer has the first trimmed of those.
	log     []string
	trimmed int
}

type fakeFile struct {
	parts  [][]byte
	etag   string
	header http.Header
}

func (f *fakeFile) bytes() []byte { return slices.Concat(f.parts...) }

func plain(text string) *fakeFile {
	return &fakeFile{[][]byte{[]byte(text)}, fmt.Sprintf("%x", md5.Sum([]byte(text))), http.Header{}}
}

func inParts(sizes ...int) *fakeFile {
	f, random := &fakeFile{header: http.Header{}}, rand.NewChaCha8([32]byte{})
	for _, size := range sizes {
		data := make([]byte, size)
		_, _ = random.Read(data)
		f.parts = append(f.parts, data)
	}
	return f.completed()
}

func (f *fakeFile) completed() *fakeFile {
	sums := md5.New()
	for _, data := range f.parts {
		sum := md5.Sum(data)
		sums.Write(sum[:])
	}
	return f.tagged(fmt.Sprintf("%x-%d", sums.Sum(nil), len(f.parts)))
}

func (f *fakeFile) tagged(etag string) *fakeFile {
	f.etag = etag
	return f
}

func (f *fakeFile) with(name, value string) *fakeFile {
	f.header.Add(name, value)
	return f
}

func (s *fake) save(key string, f *fakeFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commit(s.buckets[bucket], key, f)
}

// commit deletes the key if f is nil.
func (s *fake) commit(files map[string]*fakeFile, key string, f *fakeFile) {
	s.writes, s.log = s.writes+1, append(s.log, key)
	files[key] = f
	if f == nil {
		delete(files, key)
	} else if s.baton {
		f.header.Set(extension.VersionHeader, strconv.Itoa(s.writes))
	}
}

func (s *fake) RoundTrip(r *http.Request) (*http.Response, error) {
	serve := func() *http.Response {
		s.mu.Lock()
		defer s.mu.Unlock()
		w := httptest.NewRecorder()
		if status, code := s.serve(w, r); status != 0 {
			return refusal(status, code)
		}
		return w.Result()
	}
	if s.meddle == nil {
		return serve(), nil
	}
	if answer := s.meddle(r, serve); answer != nil {
		return answer, nil
	}
	return nil, io.ErrClosedPipe
}

func answerOf(status int, body string) *http.Response {
	return &http.Response{
		StatusCode: status, Header: http.Header{"Content-Length": {strconv.Itoa(len(body))}},
		ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body)),
	}
}

func refusal(status int, code string) *http.Response {
	return answerOf(status, "<Error><Code>"+code+"</Code></Error>")
}

// edited changes an answer's body, and leaves its headers.
func edited(answer *http.Response, edit func([]byte) []byte) *http.Response {
	body, _ := io.ReadAll(answer.Body)
	answer.Body = io.NopCloser(bytes.NewReader(edit(body)))
	return answer
}

func savedAt() time.Time { return time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC) }

// serve returns a refusal, or zero once it has answered.
func (s *fake) serve(w http.ResponseWriter, r *http.Request) (status int, code string) {
	name, key, _ := strings.Cut(r.URL.Path[1:], "/")
	files := s.buckets[name]
	w.Header().Set("Date", savedAt().Add(time.Hour).Format(http.TimeFormat))
	if s.baton {
		w.Header().Set(extension.HistoryHeader, fmt.Sprintf("%p-1", s))
		w.Header().Set(extension.RestoringHeader, "false")
	}
	switch {
	case r.URL.Query().Has(extension.ChangesParam):
		s.pass(w, r.Body)
	case name == "":
		fmt.Fprint(w, "<ListAllMyBucketsResult><Buckets>")
		for name := range s.buckets {
			fmt.Fprintf(w, "<Bucket><Name>%s</Name></Bucket>", name)
		}
		fmt.Fprint(w, "</Buckets></ListAllMyBucketsResult>")
	case key == "" && r.Method == http.MethodPut && files == nil:
		s.buckets[name] = map[string]*fakeFile{}
	case files == nil:
		return http.StatusNotFound, "NoSuchBucket"
	case key == "" && r.Method == http.MethodDelete && len(files) > 0:
		return http.StatusConflict, "BucketNotEmpty"
	case key == "" && r.Method == http.MethodDelete:
		delete(s.buckets, name)
	case key == "":
		s.list(w, r.URL.Query(), files)
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return files[key].serve(w, r)
	default:
		return s.write(w, r, files, key)
	}
	return 0, ""
}

func (s *fake) pass(w io.Writer, body io.Reader) {
	var pass api.Pass
	_ = json.NewDecoder(body).Decode(&pass)
	passed := api.Passed{Checkpoint: []byte(strconv.Itoa(len(s.log))), Resolved: pass.Sent}
	if from, err := strconv.Atoi(string(pass.Checkpoint)); err == nil && from < s.trimmed {
		passed.Resync = []api.KeyRange{{To: 1<<64 - 1}}
	} else if err == nil {
		for _, key := range s.log[from:] {
			passed.Changes = append(passed.Changes, api.FileChange{Key: key, Sequencer: "1"})
		}
	}
	_ = json.NewEncoder(w).Encode(passed)
}

func (s *fake) list(w io.Writer, query url.Values, files map[string]*fakeFile) {
	keys := slices.Sorted(maps.Keys(files))
	if s.shown != nil {
		keys = s.shown(keys)
	}
	from, _ := strconv.Atoi(query.Get("continuation-token"))
	to := min(from+pageKeys, len(keys))
	fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated>", to < len(keys))
	fmt.Fprintf(w, "<NextContinuationToken>%d</NextContinuationToken>", to)
	spell := func(key string) string { return key }
	if query.Has("encoding-type") {
		fmt.Fprint(w, "<EncodingType>url</EncodingType>")
		spell = url.QueryEscape
	}
	for _, key := range keys[min(from, to):to] {
		fmt.Fprintf(w, "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size><LastModified>%s</LastModified>",
			spell(key), files[key].etag, len(files[key].bytes()), savedAt().Format(time.RFC3339))
		fmt.Fprintf(w, "<BatonTags>%s</BatonTags></Contents>", files[key].header.Get("X-Amz-Tagging"))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func (f *fakeFile) serve(w http.ResponseWriter, r *http.Request) (status int, code string) {
	if f == nil {
		return http.StatusNotFound, "NoSuchKey"
	}
	w.Header().Set("Content-Type", "binary/octet-stream")
	w.Header().Set("Etag", `"`+f.etag+`"`)
	w.Header().Set("Content-Length", strconv.Itoa(len(f.bytes())))
	maps.Copy(w.Header(), f.header)
	if number, _ := strconv.Atoi(r.URL.Query().Get("partNumber")); number > 0 {
		if number > len(f.parts) || len(f.parts[number-1]) == 0 {
			return http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber"
		}
		from := len(slices.Concat(f.parts[:number-1]...))
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, from+len(f.parts[number-1])-1))
		w.Header().Set("X-Amz-Mp-Parts-Count", strconv.Itoa(len(f.parts)))
	}
	http.ServeContent(w, r, "", savedAt(), bytes.NewReader(f.bytes()))
	return 0, ""
}

func (s *fake) write(w http.ResponseWriter, r *http.Request, files map[string]*fakeFile, key string) (int, string) {
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body)
	}
	next, query := plain(string(body)), r.URL.Query()
	next.header = remote.File{Header: r.Header}.Headers(remote.IsStored)
	upload, _ := strconv.Atoi(query.Get("uploadId"))
	switch {
	case strings.Contains(r.Header.Get("X-Amz-Checksum-Crc32"), "-"):
		return http.StatusBadRequest, "BadDigest"
	case query.Has("uploads"):
		s.uploads = append(s.uploads, &fakeFile{header: next.header})
		const root = "InitiateMultipartUploadResult"
		fmt.Fprintf(w, "<%s><UploadId>%d</UploadId></%[1]s>", root, len(s.uploads))
		return 0, ""
	case upload > 0 && r.Method != http.MethodPost:
		s.uploads[upload-1].parts = append(s.uploads[upload-1].parts, body)
		return 0, ""
	case upload > 0:
		next = s.uploads[upload-1].completed()
		if slices.ContainsFunc(next.parts[:len(next.parts)-1], func(p []byte) bool { return len(p) < smallestPart }) {
			return http.StatusBadRequest, "EntityTooSmall"
		}
	case r.Method == http.MethodDelete:
		next = nil
	}
	if !files[key].meets(r.Header) {
		return http.StatusPreconditionFailed, "PreconditionFailed"
	}
	s.commit(files, key, next)
	if s.baton {
		w.Header().Set(extension.VersionHeader, strconv.Itoa(s.writes))
	}
	if upload > 0 {
		fmt.Fprintf(w, "<CompleteMultipartUploadResult><ETag>%s</ETag></CompleteMultipartUploadResult>", next.etag)
	}
	return 0, ""
}

func (f *fakeFile) meets(conditions http.Header) bool {
	etag, version := conditions.Get("If-Match"), conditions.Get(extension.IfVersionHeader)
	if f == nil {
		return etag == ""
	}
	return conditions.Get("If-None-Match") == "" && (etag == "" || etag == `"`+f.etag+`"`) &&
		(version == "" || version == f.header.Get(extension.VersionHeader))
}

// move is another store, a Baton and the state between them.
type move struct {
	*testing.T
	from, to *fake
	state    string
}

// newMove gives the source a file for each key, which holds that key.
func newMove(t *testing.T, keys ...string) *move {
	t.Parallel()
	from := &fake{buckets: map[string]map[string]*fakeFile{bucket: {}}}
	for _, key := range keys {
		from.save(key, plain(key))
	}
	return &move{t, from, newBaton(), t.TempDir()}
}

func newBaton() *fake { return &fake{baton: true, buckets: map[string]map[string]*fakeFile{}} }

func clientOf(t testing.TB, transport http.RoundTripper) *remote.Store {
	servers := []local.Process{{Endpoint: "http://fake.test"}}
	store, err := remote.New(&local.Cluster{AccessKey: "a", SecretKey: "s", Servers: servers})
	if err != nil {
		t.Fatal(err)
	}
	store.Transport, store.Pause = transport, func(context.Context, time.Duration) {}
	return store
}

func acceptingLoss(m *Mirror) { m.AcceptLoss = true }

// run has --delete. It checks the counts and the keys that are named, and returns the reasons given.
func (v *move) run(want string, options ...func(*Mirror)) (why string) {
	v.Helper()
	m := &Mirror{From: clientOf(v.T, v.from), To: clientOf(v.T, v.to), State: v.state, Delete: true}
	m.Source = fmt.Sprintf("%p", v.from)
	for _, option := range options {
		option(m)
	}
	r, err := m.Run(v.Context())
	if err != nil {
		v.Fatal(err)
	}
	got := fmt.Sprintf("%d copied, %d unchanged, %d deleted", r.Copied, r.Unchanged, r.Deleted)
	for _, f := range r.Failed {
		got, why = got+", not "+strings.TrimPrefix(pathOf(f.File), bucket+"/"), why+f.Why+"\n"
	}
	if got != want {
		v.Fatalf("got %q, want %q\n%s", got, want, why)
	}
	return why
}

func (v *move) expectEqual() {
	v.Helper()
	same := func(a, b *fakeFile) bool { return bytes.Equal(a.bytes(), b.bytes()) }
	if !maps.EqualFunc(v.from.buckets[bucket], v.to.buckets[bucket], same) {
		v.Fatal("the two stores differ")
	}
}

// expect takes the text of each of the destination's files.
func (v *move) expect(want map[string]string) {
	v.Helper()
	got := map[string]string{}
	for key, f := range v.to.buckets[bucket] {
		got[key] = string(f.bytes())
	}
	if !maps.Equal(got, want) {
		v.Fatalf("the destination has %q, want %q", got, want)
	}
}

func isListing(r *http.Request) bool { return r.URL.Query().Has("list-type") }

func isOfFile(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/"+bucket+"/") }

func isDownload(r *http.Request) bool {
	return r.Method == http.MethodGet && isOfFile(r) && !isOfTags(r)
}

func isOfTags(r *http.Request) bool { return r.URL.Query().Has("tagging") }

func isWrite(r *http.Request) bool {
	return isOfFile(r) && r.Method != http.MethodGet && r.Method != http.MethodHead
}
