package backup

import (
	"context"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// fakeStore plays a vault or a cluster, in memory.
type fakeStore struct {
	mu        sync.Mutex
	buckets   map[string]map[string]fakeFile
	restoring map[string]bool
	snapshots map[string]string
	now       time.Time
	id        uint64
	salvages  string
	export    api.Export
	// careless ignores If-None-Match, as some vaults do.
	careless bool
	pageSize int
	// versioned only has it say that its buckets have versions.
	versioned bool
	// markers, in order, end a listing in silence once it has met 1,000 of them.
	markers []string
}

type fakeFile struct {
	body, etag string
	header     http.Header
	modified   time.Time
	lost       bool
}

func newFakeStore(id uint64, buckets ...string) *fakeStore {
	s := &fakeStore{buckets: map[string]map[string]fakeFile{}, restoring: map[string]bool{}, id: id, pageSize: 100}
	s.snapshots = map[string]string{}
	s.now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, name := range buckets {
		s.buckets[name] = map[string]fakeFile{}
	}
	return s
}

func (s *fakeStore) clone() *fakeStore {
	twin := newFakeStore(s.id)
	twin.now, twin.careless = s.now, s.careless
	for name, files := range s.buckets {
		twin.buckets[name] = maps.Clone(files)
	}
	return twin
}

// save writes "bucket/key", and lets it ripen.
func (s *fakeStore) save(path, body string) {
	s.edit(path, func(f *fakeFile) { *f = s.fileOf(body, nil) })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = s.now.Add(remote.RipeAge)
}

func (s *fakeStore) fileOf(body string, header http.Header) fakeFile {
	return fakeFile{body: body, etag: fmt.Sprintf("%x", md5.Sum([]byte(body))), header: header, modified: s.now}
}

func (s *fakeStore) edit(path string, change func(*fakeFile)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	bucket, key, _ := strings.Cut(path, "/")
	if s.buckets[bucket] == nil {
		s.buckets[bucket] = map[string]fakeFile{}
	}
	file := s.buckets[bucket][key]
	change(&file)
	s.buckets[bucket][key] = file
}

func (s *fakeStore) remove(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	bucket, key, _ := strings.Cut(path, "/")
	delete(s.buckets[bucket], key)
}

// files returns each body by "bucket/key".
func (s *fakeStore) files() map[string]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[string]string{}
	for bucket, files := range s.buckets {
		for key, file := range files {
			all[bucket+"/"+key] = file.body
		}
	}
	return all
}

// meddler sees each call first. It may answer with a *remote.Error, or break the connection with any other error.
type meddler func(*http.Request) error

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func (s *fakeStore) client(meddle meddler) *remote.Store {
	store, err := remote.New(&local.Cluster{Servers: []local.Process{{Endpoint: "http://fake.invalid"}}})
	if err != nil {
		panic(err)
	}
	store.Pause = func(context.Context, time.Duration) {}
	store.Transport = transportFunc(func(r *http.Request) (*http.Response, error) {
		err := r.Context().Err()
		if meddle != nil && err == nil {
			err = meddle(r)
		}
		var body []byte
		if r.Body != nil && err == nil {
			body, err = io.ReadAll(r.Body)
		}
		if err != nil {
			return nil, err
		}
		w := httptest.NewRecorder()
		if status, code := s.serve(w, r, string(body)); status != 0 {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}
		return w.Result(), nil
	})
	return store
}

func (s *fakeStore) serve(w http.ResponseWriter, r *http.Request, body string) (status int, code string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	bucket, key, _ := strings.Cut(r.URL.Path[1:], "/")
	files, query := s.buckets[bucket], r.URL.Query()
	switch step := query.Get(extension.RestoreParam); {
	case query.Has(extension.ExportParam):
		_ = json.NewEncoder(w).Encode(s.export)
	case bucket == "":
		s.listBuckets(w)
	case key == "" && r.Method == http.MethodPut && files == nil:
		s.buckets[bucket], s.restoring[bucket] = map[string]fakeFile{}, step != ""
		s.snapshots[bucket] = query.Get(extension.SnapshotParam)
	case files == nil:
		return http.StatusNotFound, "NoSuchBucket"
	case step == extension.RestoreEnd:
		s.restoring[bucket] = false
	case step == extension.RestoreFill && !s.restoring[bucket]:
		return http.StatusConflict, extension.RestoreEndedCode
	case key != "":
		return s.serveFile(w, r, files, key, body)
	case query.Has("versioning") && s.versioned:
		fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	case query.Has("versioning"):
		fmt.Fprint(w, "<VersioningConfiguration/>")
	case query.Has(extension.UsageParam):
		fmt.Fprintf(w, `{"files": %d}`, len(files))
	case r.Method == http.MethodGet:
		s.list(w, files, query)
	default:
		w.Header().Set(extension.RestoringHeader, strconv.FormatBool(s.restoring[bucket]))
		w.Header().Set(extension.SnapshotHeader, s.snapshots[bucket])
	}
	return 0, ""
}

func (s *fakeStore) listBuckets(w http.ResponseWriter) {
	w.Header().Set(extension.HistoryHeader, config.Point{Cluster: s.id}.String())
	w.Header().Set(extension.SalvagedHeader, s.salvages)
	fmt.Fprint(w, "<ListAllMyBucketsResult><Buckets>")
	for _, name := range slices.Sorted(maps.Keys(s.buckets)) {
		fmt.Fprintf(w, "<Bucket><Name>%s</Name></Bucket>", name)
	}
	fmt.Fprint(w, "</Buckets></ListAllMyBucketsResult>")
}

func (s *fakeStore) list(w io.Writer, files map[string]fakeFile, query url.Values) {
	prefix, after := query.Get("prefix"), query.Get("start-after")+query.Get("continuation-token")
	var names []string
	for key := range files {
		rest, matches := strings.CutPrefix(key, prefix)
		if folder, _, nested := strings.Cut(rest, "/"); nested && query.Has("delimiter") {
			key = prefix + folder + "/"
		}
		if matches && key > after {
			names = append(names, key)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	met := slices.DeleteFunc(slices.Clone(s.markers), func(key string) bool { return key <= after || !strings.HasPrefix(key, prefix) })
	if len(met) > 1000 {
		names = slices.DeleteFunc(names, func(key string) bool { return key > met[1000] })
	}
	fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated>", len(names) > s.pageSize)
	if len(names) > s.pageSize {
		names = names[:s.pageSize]
		fmt.Fprintf(w, "<NextContinuationToken>%s</NextContinuationToken>", names[len(names)-1])
	}
	for _, name := range names {
		if f, isFile := files[name]; isFile {
			fmt.Fprintf(w,
				"<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size><LastModified>%s</LastModified>"+
					"<BatonChanged>%d</BatonChanged></Contents>",
				name, f.etag, len(f.body), f.modified.Format(time.RFC3339), f.modified.UnixNano())
		} else {
			fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", name)
		}
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func (s *fakeStore) serveFile(
	w http.ResponseWriter, r *http.Request, files map[string]fakeFile, key, body string,
) (status int, code string) {
	file, exists := files[key]
	sum := r.Header.Get("Content-Md5")
	switch put := r.Method == http.MethodPut; {
	case put && exists && r.Header.Get("If-None-Match") != "" && !s.careless:
		return http.StatusPreconditionFailed, "PreconditionFailed"
	case put && sum != "" && sum != contentMD5(md5Of([]byte(body))).Get("Content-Md5"):
		return http.StatusBadRequest, "BadDigest"
	case put:
		files[key] = s.fileOf(body, remote.File{Header: r.Header}.Headers(remote.IsStored))
	case r.Method == http.MethodDelete:
		delete(files, key)
	case !exists:
		return http.StatusNotFound, "NoSuchKey"
	case file.lost && r.Method == http.MethodGet:
		return http.StatusInternalServerError, "DataLost"
	default:
		maps.Copy(w.Header(), file.header)
		maps.Copy(w.Header(), http.Header{
			"Etag": {file.etag}, "Content-Length": {strconv.Itoa(len(file.body))},
			"Date": {s.now.Format(http.TimeFormat)}, "Last-Modified": {file.modified.Format(http.TimeFormat)},
		})
		fmt.Fprint(w, file.body)
	}
	return 0, ""
}
