package routing

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway"
)

// breakFirstAnswer has the first server that gets a GET of a path send half of its answer, which is first padded to a size,
// and then stop. It fails its probes from then on.
func (c *cluster) breakFirstAnswer(path string, size int, stop func()) {
	var victim atomic.Int64
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		switch {
		case r.Method == http.MethodGet && r.URL.Path == path && victim.CompareAndSwap(0, int64(id)):
			whole := httptest.NewRecorder()
			front.ServeHTTP(whole, r)
			whole.Body.Write(bytes.Repeat([]byte(" "), max(size-whole.Body.Len(), 0)))
			maps.Copy(w.Header(), whole.Header())
			w.Header().Set("Content-Length", strconv.Itoa(whole.Body.Len()))
			w.WriteHeader(whole.Code)
			_, _ = interrupted{w, stop}.Write(whole.Body.Bytes())
		case victim.Load() == int64(id):
			panic(http.ErrAbortHandler)
		default:
			front.ServeHTTP(w, r)
		}
	})
}

func TestAListingOutlastsAServerThatStopsInItsMiddle(t *testing.T) {
	for _, size := range []int{0, 100 << 10, 2 * smallDownload} {
		t.Run(fmt.Sprint(size, " freezes"), func(t *testing.T) {
			inFakeTime(t, func(c *cluster) {
				c.breakFirstAnswer("/"+bucket, size, c.pause)
				ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
				defer cancel()
				_, err := c.sdk.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new(bucket)})
				c.must(err)
			})
		})
		onBothPaths(t, fmt.Sprint(size, " dies behind a gateway"), func(_ *testing.T, c *cluster) {
			sdk, _ := c.stock(gateway.MaxKept)
			c.breakFirstAnswer("/"+bucket, size, func() {})
			_, err := sdk.ListObjectsV2(c.Context(), &s3.ListObjectsV2Input{Bucket: new(bucket)})
			c.must(err)
		})
	}
}

func TestAListingThatFindsNoMemoryEndsWithItsServer(t *testing.T) {
	onBothPaths(t, "it freezes", aListingThatFindsNoMemoryEndsWithItsServer)
}

func aListingThatFindsNoMemoryEndsWithItsServer(t *testing.T, c *cluster) {
	_, url := c.stock(0)
	// A silence or a failed probe before the gateway has the answer's head would send the call to another server.
	var begun atomic.Bool
	c.breakFirstAnswer("/"+bucket, 100<<10, func() {
		for c.Context().Err() == nil {
			if begun.Load() {
				c.skip(time.Second)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	broken := c.fault
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Path == extension.ReadyPath && !begun.Load() {
			front.ServeHTTP(w, r)
		} else {
			broken(id, w, r, front)
		}
	})
	response, err := http.DefaultTransport.RoundTrip(c.signed(http.MethodGet, url+"/"+bucket, nil))
	c.must(err)
	defer func() { _ = response.Body.Close() }()
	begun.Store(true)
	if body, err := io.ReadAll(response.Body); err == nil {
		t.Errorf("got %d and %d bytes", response.StatusCode, len(body))
	}
}

// Two contents can be made to share an MD5. Here the second's answers are only given the first's ETag.
func TestADownloadSplicesNoTwoSavesThatShareAnETag(t *testing.T) {
	c := startWithoutHedges(t)
	c.must(c.put("k", strings.NewReader(strings.Repeat("x", smallDownload+2))))
	var broken atomic.Bool
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.Method == http.MethodGet && r.URL.Path == "/"+bucket+"/k" && broken.CompareAndSwap(false, true) {
			w = interrupted{w, func() { _ = c.put("k", strings.NewReader(strings.Repeat("y", smallDownload+2))) }}
		} else if r.Method == http.MethodGet {
			r.Header.Del("If-Match")
		}
		front.ServeHTTP(w, r)
	})
	out, err := c.sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("k")})
	c.must(err)
	defer func() { _ = out.Body.Close() }()
	if got, err := io.ReadAll(out.Body); err == nil || bytes.Contains(got, []byte("y")) {
		t.Errorf("got %d bytes of the second save, and %v", bytes.Count(got, []byte("y")), err)
	}
}

func TestAGatewayLeavesAMalformedQueryToAServer(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(gateway.MaxKept)
	for method, body := range map[string]io.Reader{http.MethodDelete: nil, http.MethodPut: strings.NewReader("new")} {
		var vouched atomic.Int64
		c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if r.Header[extension.ViaHeader] != nil && r.Method == method {
				vouched.Add(1)
			}
			front.ServeHTTP(w, r)
		})
		r := c.signed(method, url+"/"+bucket+"/k", body)
		r.URL.RawQuery = "a=%zz"
		if status, answer := send(r); status != http.StatusBadRequest || vouched.Load() == 0 {
			t.Errorf("a %s got %d %s, and reached %d servers", method, status, answer, vouched.Load())
		}
	}
	c.holds("k", "old")
}

func TestAGatewayReportsNoRefusalOfADeleteThatAnotherAttemptMayHaveMade(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(gateway.MaxKept)
	var attempts atomic.Int64
	var reserved atomic.Bool
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		switch {
		case !isWrite(r):
			front.ServeHTTP(w, r)
		case attempts.Add(1) == 1:
			reserved.Store(r.Header[extension.ReservationHeader] != nil)
			loseTheAnswer(id, w, r, front)
		case r.Header[extension.SoleHeader] != nil:
			w.Header().Set(extension.SoleHeader, "1")
			_, _ = io.WriteString(w, "<DeleteResult><Error><Key>k</Key><Code>QuotaExceeded</Code></Error></DeleteResult>")
		default:
			front.ServeHTTP(w, r)
		}
	})
	order := strings.NewReader("<Delete><Object><Key>k</Key></Object></Delete>")
	_, answer := send(c.signed(http.MethodPost, url+"/"+bucket+"?delete", order))
	if reserved.Load() && !strings.Contains(answer, "<Deleted>") { // on a busy machine the reservation may come late
		t.Errorf("got %s", answer)
	}
}
