package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/ops/rewind"
	"baton.example/baton/internal/server/coord"
)

// rewinding is a versioned bucket, and a time to which it is to go back.
type rewinding struct {
	*cluster
	u      user
	bucket string
	to     time.Time
	ids    map[byte]string // of the versions that a story has saved
}

// outwaitClockError has whatever follows dated after all that came before.
func outwaitClockError() { time.Sleep(2 * coord.ClockError) }

// markTime saves another key, so that the time is by the cluster's clock.
func (r *rewinding) markTime() {
	outwaitClockError()
	defer outwaitClockError()
	r.to = r.dateOfSave("time")
}

func (r *rewinding) dateOfSave(key string) time.Time {
	version, err := r.u.versionOfPut(r.bucket, key)
	var window, date int64
	_, unread := fmt.Sscanf(version, "%x.%x.", &window, &date)
	must(r.t, errors.Join(err, unread))
	return time.Unix(0, date)
}

// run rewinds the keys under "k". meddle sees the first call whose method and URL have a text, and may answer it.
func (r *rewinding) run(want, call string, meddle func(http.ResponseWriter, *http.Request) bool) {
	r.t.Helper()
	outwaitClockError()
	var met atomic.Bool
	file, err := local.LoadStore(r.behind(func(w http.ResponseWriter, req *http.Request) bool {
		return meddle != nil && strings.Contains(req.Method+req.RequestURI, call) && !met.Swap(true) && meddle(w, req)
	}))
	must(r.t, err)
	store, err := remote.New(file)
	must(r.t, err)
	order := rewind.Order{Bucket: r.bucket, Prefix: "k", To: r.to, Progress: func(*rewind.Result) {}}
	result, err := rewind.Run(r.t.Context(), store, order)
	must(r.t, err)
	if got := fmt.Sprint(*result); !strings.Contains(got, want) {
		r.t.Errorf("the rewind gives %s, want %s", got, want)
	}
}

func (r *rewinding) meanwhile(do func() error) func(http.ResponseWriter, *http.Request) bool {
	return func(http.ResponseWriter, *http.Request) bool {
		outwaitClockError()
		if err := do(); err != nil {
			r.t.Error(err)
		}
		return false
	}
}

func (r *rewinding) save(text string) error { return r.u.put(r.bucket, "k", []byte(text)) }

func (r *rewinding) checksums(keys ...string) (sums []*types.Checksum) {
	for _, key := range keys {
		got, err := r.u.sdk.GetObjectAttributes(r.t.Context(), &s3.GetObjectAttributesInput{
			Bucket: &r.bucket, Key: &key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesChecksum},
		})
		must(r.t, err)
		sums = append(sums, got.Checksum)
	}
	return sums
}

// In each case "k" has the null version "then" at the time to which it is rewound.
func TestARewindUndoesOnlyWhatCameBeforeIt(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	const written = "written during the rewind"
	for bucket, try := range map[string]func(*testing.T, *rewinding){
		"suspended": func(t *testing.T, r *rewinding) {
			must(t, r.save("damage"))
			r.run(extension.WouldDestroyCode, "PUT", r.meanwhile(func() error { return r.u.suspendVersions(r.bucket) }))
		},
		"saved-before-its-page": func(t *testing.T, r *rewinding) {
			r.run(written, "versions", r.meanwhile(func() error { return r.save("new") }))
			must(t, r.u.expect(r.bucket, "k", []byte("new")))
		},
		"same-bytes-saved": func(t *testing.T, r *rewinding) {
			must(t, r.save("damage"))
			r.run(written, "PUT", r.meanwhile(func() error { return r.save("damage") }))
		},
		"deleted-again": func(t *testing.T, r *rewinding) {
			must(t, r.u.delete(r.bucket, "k"))
			r.run(written, "PUT", r.meanwhile(func() error { return errors.Join(r.save("new"), r.u.delete(r.bucket, "k")) }))
		},
		"later-null": func(t *testing.T, r *rewinding) {
			must(t, r.save("kept"))
			r.markTime()
			must(t, r.u.suspendVersions(r.bucket))
			r.to = r.dateOfSave("k").Add(-1)
			must(t, r.u.enableVersioning(r.bucket))
			r.run("{1 0 0 []}", "", nil)
			must(t, r.u.expect(r.bucket, "k", []byte("kept")))
		},
		"answer-lost": func(t *testing.T, r *rewinding) {
			must(t, r.save("damage"))
			r.run("{1 0 0 []}", "PUT", func(w http.ResponseWriter, req *http.Request) bool {
				r.relay(func(http.Header) {}).ServeHTTP(httptest.NewRecorder(), req)
				w.WriteHeader(http.StatusBadGateway)
				return true
			})
		},
		"checksums": func(t *testing.T, r *rewinding) {
			_, err := r.u.sdk.PutObject(t.Context(), &s3.PutObjectInput{
				Bucket: &r.bucket, Key: new("k"), Body: bytes.NewReader([]byte("then")), ChecksumAlgorithm: "SHA256",
			})
			must(t, err)
			up, err := r.u.createUpload(r.bucket, "k2", types.ChecksumAlgorithmCrc32, types.ChecksumTypeComposite)
			must(t, err)
			must(t, errors.Join(r.u.sendPart(up, content(1, minPart)), r.u.sendPart(up, nil), r.u.complete(up)))
			want := r.checksums("k", "k2")
			r.markTime()
			must(t, errors.Join(r.save("then"), r.u.delete(r.bucket, "k2")))
			r.run("{2 0 0 []}", "", nil)
			same(t, "the checksums", r.checksums("k", "k2"), want)
		},
	} {
		t.Run(bucket, func(t *testing.T) {
			r := &rewinding{cluster: c.within(t), u: c.user("s1"), bucket: bucket}
			must(t, errors.Join(r.u.createBucket(bucket), r.save("then"), r.u.enableVersioning(bucket)))
			r.markTime()
			try(t, r)
		})
	}
}
