package routing

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/known"
)

func TestALargeDownloadOutlastsItsServerAndItsFile(t *testing.T) {
	c := startWithoutHedges(t)
	c.must(c.put("k", strings.NewReader(strings.Repeat("x", smallDownload+1))))
	c.stallADownload(func() { panic(http.ErrAbortHandler) })
	out, err := c.sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("k")})
	c.must(err)
	defer func() { _ = out.Body.Close() }()
	got, err := io.ReadAll(out.Body)
	if strings.Trim(string(got), "x") != "" {
		t.Fatal("the download mixes two versions")
	}
	known.Bug(t, err)
}

// The servers answer as if the download had begun before the file was replaced. One dies once the client has the start.
func TestASmallDownloadThatFindsNoMemoryOutlastsItsServerAndItsFile(t *testing.T) {
	c, old := startWithoutHedges(t), httptest.NewRecorder()
	c.must(c.put("k", strings.NewReader(strings.Repeat("x", 300_000))))
	var recorded sync.Once
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.Method == http.MethodGet && r.URL.Path == "/"+bucket+"/k" {
			recorded.Do(func() { front.ServeHTTP(old, r) })
		}
		front.ServeHTTP(w, r)
	})
	_, err := c.get("k")
	c.must(err)
	c.must(c.put("k", strings.NewReader("new")))
	sdk, _ := c.stock(0)
	begun, whole := make(chan struct{}), old.Body.Bytes()
	var died atomic.Bool
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.Method != http.MethodGet || r.URL.Path != "/"+bucket+"/k" || died.Load() {
			front.ServeHTTP(w, r)
			return
		}
		maps.Copy(w.Header(), old.Header())
		if cameShared(w) { // the gateway drops this answer, and asks on a connection of its own
			_, _ = w.Write(whole)
			return
		}
		_, _ = w.Write(whole[:len(whole)/2])
		_ = http.NewResponseController(w).Flush()
		select {
		case <-begun:
		case <-t.Context().Done():
		}
		died.Store(true)
		panic(http.ErrAbortHandler)
	})
	out, err := sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("k")})
	c.must(err)
	defer func() { _ = out.Body.Close() }()
	close(begun)
	got, err := io.ReadAll(out.Body)
	if strings.Trim(string(got), "x") != "" {
		t.Fatal("the download mixes two versions")
	}
	known.Bug(t, err)
}
