package routing

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
)

// These two are as docs/reference/client.md states them.
const (
	smallDownload = 1 << 20
	maxSilence    = 30 * time.Second
)

// stallADownload replaces the file. The next server to get a GET acts as if it had begun before: it sends half of the old body,
// and fails its probes from then on. It sends the rest if meanwhile returns.
func (c *cluster) stallADownload(meanwhile func()) {
	var recorded atomic.Pointer[httptest.ResponseRecorder]
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.Method == http.MethodGet && r.URL.Path == "/"+bucket+"/k" {
			whole := httptest.NewRecorder()
			front.ServeHTTP(whole, r)
			recorded.Store(whole)
		}
		front.ServeHTTP(w, r)
	})
	_, err := c.get("k")
	c.must(err)
	c.must(c.put("k", strings.NewReader("new")))

	whole := recorded.Load()
	var victim atomic.Int64
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		switch {
		case r.Method == http.MethodGet && r.URL.Path == "/"+bucket+"/k" && victim.CompareAndSwap(0, int64(id)):
			for name, values := range whole.Header() {
				w.Header()[name] = values
			}
			_, _ = w.Write(whole.Body.Next(whole.Body.Len() / 2))
			_ = http.NewResponseController(w).Flush()
			meanwhile()
			_, _ = w.Write(whole.Body.Bytes())
		case victim.Load() == int64(id):
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			front.ServeHTTP(w, r)
		}
	})
}

// awaitResume returns once the client has asked for the rest, and has had time to act on the answer.
func (c *cluster) awaitResume() {
	for c.Context().Err() == nil && len(c.arrived(http.MethodGet)) < 2 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(quietSpan)
}

func TestADownloadFromAServerThatSeemsSilentEndsWhole(t *testing.T) {
	inFakeTimeWith(t, client.Options{NoHedges: true}, func(c *cluster) {
		content := strings.Repeat("x", smallDownload+1)
		c.must(c.put("k", strings.NewReader(content)))
		c.stallADownload(c.awaitResume)
		c.holds("k", content)
	})
}

func TestADownloadThatOnlyASilentServerCanEndFailsInTime(t *testing.T) {
	inFakeTimeWith(t, client.Options{NoHedges: true}, func(c *cluster) {
		c.must(c.put("k", strings.NewReader(strings.Repeat("x", smallDownload+1))))
		c.stallADownload(func() {
			c.awaitResume()
			c.skip(maxSilence)
			c.pause()
		})
		out, err := c.sdk.GetObject(c.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("k")})
		c.must(err)
		defer func() { _ = out.Body.Close() }()
		began := time.Now()
		if got, err := io.ReadAll(out.Body); err == nil || len(got) != smallDownload/2 {
			c.Errorf("got %d bytes, %v", len(got), err)
		}
		if late := time.Since(began); late > 8*quietSpan { // the silence itself was skipped
			c.Errorf("it failed %v late", late)
		}
	})
}

func TestASmallDownloadStartsAgainIfItsFileIsReplaced(t *testing.T) {
	for _, event := range []string{"dies", "pauses"} {
		t.Run(event, func(t *testing.T) {
			c := startWithoutHedges(t)
			c.must(c.put("k", strings.NewReader(strings.Repeat("x", smallDownload))))
			c.stallADownload(func() {
				if event == "pauses" {
					c.pause()
				}
				panic(http.ErrAbortHandler)
			})
			c.holds("k", "new")
		})
	}
}
