package routing

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/server/coord"
)

func TestAStreamOutlastsAHandover(t *testing.T) {
	c := start(t)
	c.injectFirst(1, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		c.backend.RaiseFloor()
		front.ServeHTTP(w, r)
	})
	unsigned := s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	in := &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: io.MultiReader(strings.NewReader("new")), ContentLength: new(int64(3))}
	_, err := c.sdk.PutObject(t.Context(), in, unsigned)
	c.must(err)
	c.holds("k", "new")
	if sent := c.arrived(http.MethodPut); len(sent) != 1 || sent[0].token == "" {
		t.Errorf("sent as %+v", sent)
	}
}

func TestAWriteThatTakesNoReservationIsDated(t *testing.T) {
	c := start(t)
	var dated atomic.Bool
	c.injectFirst(1, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		dated.Store(r.Header[extension.TimeHeader] != nil)
		front.ServeHTTP(w, r)
	})
	_, err := c.sdk.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("other")})
	c.must(err)
	if !dated.Load() {
		t.Error("it came with no date")
	}
}

// A server lets a call go above whatever it finds until its date is 100 ms old. So its caller must begin nothing before then.
func TestADatedWriteIsNotGivenUpWhileItCanPassForPrompt(t *testing.T) {
	c := start(t)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	c.injectFirst(1, http.MethodPut, func(_ int, _ http.ResponseWriter, _ *http.Request, _ http.Handler) {
		giveUp()
		c.pause()
	})
	began := time.Now()
	_, err := c.sdk.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("other")})
	if took := time.Since(began); !errors.Is(err, client.ErrIndeterminate) || took <= coord.Lenient {
		t.Errorf("after %v: %v", took, err)
	}
}

func TestATimeoutOfAnHTTPClientHidesNoDoubt(t *testing.T) {
	c := start(t)
	var stored atomic.Bool
	c.injectFirst(100, http.MethodPut, func(_ int, _ http.ResponseWriter, r *http.Request, front http.Handler) {
		front.ServeHTTP(httptest.NewRecorder(), r)
		stored.Store(true)
		c.pause()
	})
	r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://any.test/"+bucket+"/k", strings.NewReader("new"))
	c.must(err)
	response, err := (&http.Client{Transport: c.client, Timeout: 2 * time.Second}).Do(r)
	if err == nil {
		c.must(response.Body.Close())
	}
	if inDoubt := errors.Is(err, client.ErrIndeterminate) || err == nil && response.StatusCode == http.StatusInternalServerError; stored.Load() && !inDoubt {
		t.Errorf("a stored write got %v", err)
	}
}

func TestAnUploadStaysWithAServerThatIsStopping(t *testing.T) {
	c := start(t)
	var stopping atomic.Int64
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		switch {
		case r.Method == http.MethodPut:
			stopping.CompareAndSwap(0, int64(id))
			time.Sleep(time.Second)
		case r.URL.Path == extension.ReadyPath && stopping.Load() == int64(id):
			w.Header().Set(extension.StoppingHeader, "true")
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		front.ServeHTTP(w, r)
	})
	c.must(c.put("k", seekOnly{strings.NewReader("new")}))
	if sent := c.arrived(http.MethodPut); len(sent) != 1 {
		t.Errorf("sent as %+v", sent)
	}
}

func TestACallDoesNotWaitOnAPausedServerOnceTheOthersHaveFailed(t *testing.T) {
	c := start(t)
	var paused atomic.Int64
	recovers := time.Now().Add(2 * time.Second)
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.Method == http.MethodPut {
			paused.CompareAndSwap(0, int64(id))
		}
		switch {
		case paused.Load() == int64(id):
			c.pause()
		case r.Method == http.MethodPut && time.Now().Before(recovers):
			answer(http.StatusServiceUnavailable)(id, w, r, front)
		default:
			front.ServeHTTP(w, r)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.sdk.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: strings.NewReader("new")})
	c.must(err)
}

// cutShort ends a response after so many bytes.
type cutShort struct {
	http.ResponseWriter
	left int
}

func (w *cutShort) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p[:min(len(p), w.left)])
	w.left -= n
	if n < len(p) {
		panic(http.ErrAbortHandler)
	}
	return n, err
}

func TestADownloadOutlastsAnyNumberOfBreaksWhileItMoves(t *testing.T) {
	c := start(t)
	content := strings.Repeat("0123456789", 800_000)
	c.must(c.put("k", strings.NewReader(content)))
	c.injectFirst(100, http.MethodGet, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		front.ServeHTTP(&cutShort{w, 1 << 20}, r)
	})
	c.holds("k", content)
}

// Overload makes probes late as well as calls, so the servers look unhealthy by turns.
func TestNoHedgesHoldsForServersThatLookUnhealthy(t *testing.T) {
	inFakeTimeWith(t, client.Options{NoHedges: true}, func(c *cluster) {
		c.inject(func(_ int, _ http.ResponseWriter, _ *http.Request, _ http.Handler) { panic(http.ErrAbortHandler) })
		if c.put("k", strings.NewReader("new")) == nil {
			c.Fatal("a put succeeded with every server failing")
		}
		c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			time.Sleep(4 * quietSpan)
			front.ServeHTTP(w, r)
		})
		c.holds("k", "old")
		if stats := c.client.Stats(); stats.Hedges > 0 {
			c.Errorf("%+v", stats)
		}
	})
}
