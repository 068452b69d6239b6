package routing

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
)

func TestNoCallFailsWhileEveryOwnerIsDead(t *testing.T) {
	c := start(t)
	for _, s := range c.servers[:3] {
		s.Close()
	}
	c.must(c.put("k", strings.NewReader("new")))
	c.holds("k", "new")
}

func TestAPausedServerIsAvoidedUntilItWakes(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.holds("k", "old")
		favourite := c.arrived(http.MethodGet)[0].id
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if id == favourite {
				c.pause()
			}
			front.ServeHTTP(w, r)
		})
		onFirst := func() int {
			return len(slices.DeleteFunc(c.arrived(http.MethodGet), func(a arrival) bool { return a.id != favourite }))
		}
		for range 200 {
			c.holds("k", "old")
		}
		if n := onFirst(); n > 3 || c.client.Stats().Hedges == 0 {
			c.Errorf("%d requests went to the paused server: %+v", n, c.client.Stats())
		}
		c.inject(nil)
		c.eventually("it is used again", func() bool { c.holds("k", "old"); return onFirst() > 0 })
	})
}

func TestSlowUploadsAreNotHedged(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.injectFirst(2, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			time.Sleep(3 * quietSpan)
			front.ServeHTTP(w, r)
		})
		r, err := http.NewRequestWithContext(c.Context(), http.MethodPut, "http://any.test/"+bucket+"/k", c.piped(newTrickle("0123456789")))
		c.must(err)
		r.ContentLength, r.GetBody = 10, func() (io.ReadCloser, error) { return c.piped(newTrickle("0123456789")), nil }
		response, err := c.client.RoundTrip(r)
		c.must(err)
		c.must(response.Body.Close())
		c.must(c.put("huge", strings.NewReader(strings.Repeat("x", hugeUpload+1))))
		if puts := c.arrived(http.MethodPut); response.StatusCode != http.StatusOK || len(puts) != 2 {
			c.Errorf("status %d after %+v", response.StatusCode, puts)
		}
	})
}

func TestAHugeUploadLeavesAPausedServer(t *testing.T) {
	c := start(t)
	var paused atomic.Int64
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.Method == http.MethodPut {
			paused.CompareAndSwap(0, int64(id))
		}
		if paused.Load() == int64(id) {
			c.pause()
		}
		front.ServeHTTP(w, r)
	})
	content := strings.Repeat("x", hugeUpload+1)
	c.must(c.put("huge", strings.NewReader(content)))
	c.holds("huge", content)
}

// interrupted calls stop when half of a response's body has been written.
type interrupted struct {
	http.ResponseWriter
	stop func()
}

func (w interrupted) Write(p []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(p[:len(p)/2])
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	w.stop()
	panic(http.ErrAbortHandler)
}

func TestADownloadGoesOnFromAnotherServer(t *testing.T) {
	for _, size := range []int{28, smallDownload + 1} {
		goOnFromAnotherServer(t, size)
	}
}

// goOnFromAnotherServer downloads a range of a size. Only a small one can end whole if its file is replaced: as the new version.
func goOnFromAnotherServer(t *testing.T, size int) {
	content := strings.Repeat("0123456789abcdefghijklmnopqrstuvwxyz", size/36+2)
	for _, event := range []string{"dies", "pauses", "pauses, and is hedged", "dies as the file is replaced"} {
		t.Run(fmt.Sprint(size, " ", event), func(t *testing.T) {
			event, hedged := strings.CutSuffix(event, ", and is hedged")
			c := startWith(t, client.Options{NoHedges: !hedged})
			c.must(c.put("k", strings.NewReader(content)))
			var victim atomic.Int64
			c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				if r.Method == http.MethodGet && r.URL.Path == "/"+bucket+"/k" && victim.CompareAndSwap(0, int64(id)) {
					w = interrupted{w, func() {
						if event == "pauses" {
							c.pause()
						} else if event != "dies" {
							_ = c.put("k", strings.NewReader(strings.ToUpper(content)))
						}
					}}
				} else if event == "pauses" && victim.Load() == int64(id) {
					c.pause()
				}
				front.ServeHTTP(w, r)
			})
			out, err := c.sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("k"), Range: new(fmt.Sprint("bytes=3-", size+2))})
			c.must(err)
			got, err := io.ReadAll(out.Body)
			c.must(out.Body.Close())
			want, whole := content[3:], event == "dies" || event == "pauses"
			if !whole && size <= smallDownload {
				want, whole = strings.ToUpper(want), true
			}
			if !strings.HasPrefix(want, string(got)) || (err == nil) != whole || whole && len(got) != size {
				t.Errorf("got %.40q and %d bytes in all, %v", got, len(got), err)
			}
		})
	}
}

func TestADeadServerHidesNoOtherServersRefusal(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(0)
	var first atomic.Bool
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Path == extension.ReadyPath {
			front.ServeHTTP(w, r)
			return
		}
		if !first.CompareAndSwap(false, true) {
			panic(http.ErrAbortHandler) // two handlers would each wait for the other's server to close
		}
		for i := range c.servers {
			if i != id-1 {
				c.kill(i + 1)
			}
		}
		http.Error(w, "the reason", http.StatusServiceUnavailable)
	})
	if status, body := send(c.signed(http.MethodGet, url+"/"+bucket+"/k", nil)); body != "the reason\n" {
		t.Errorf("got %d %s", status, body)
	}
}

func TestAServerThatStepsAsideGetsNoFurtherCalls(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.holds("k", "old")
		favourite := c.arrived(http.MethodGet)[0].id
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if id == favourite {
				w.Header().Set(extension.AsideHeader, "true")
			}
			if id == favourite && r.URL.Path == extension.ReadyPath {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			front.ServeHTTP(w, r)
		})
		for range 10 {
			c.must(c.put("k", strings.NewReader("new")))
			c.holds("k", "new")
			time.Sleep(quietSpan)
		}
		for _, a := range slices.Concat(c.arrived(http.MethodPost)[1:], c.arrived(http.MethodPut), c.arrived(http.MethodGet)) {
			if a.id == favourite {
				c.Fatalf("it got %+v", a)
			}
		}
	})
}

// The server reaches only some of its peers. It passes every probe, and lacks the download's next blob.
func TestAStalledDownloadLeavesAServerThatLooksHealthy(t *testing.T) {
	for _, size := range []int{28, smallDownload + 1} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			inFakeTime(t, func(c *cluster) {
				content, began := strings.Repeat("x", size), time.Now()
				c.must(c.put("k", strings.NewReader(content)))
				c.injectFirst(1, http.MethodGet, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
					front.ServeHTTP(interrupted{w, func() { time.Sleep(2 * quietSpan) }}, r)
				})
				c.holds("k", content)
				if took := time.Since(began); took > quietSpan {
					c.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestAStallOfEveryServerDoesNotMultiplyTheCalls(t *testing.T) {
	inFakeTimeWith(t, client.Options{NoHedges: true}, func(c *cluster) {
		wakes := time.Now().Add(20 * time.Second)
		c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			time.Sleep(time.Until(wakes))
			front.ServeHTTP(w, r)
		})
		const calls = 100
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() { c.holds("k", "old") })
			time.Sleep(150 * time.Millisecond)
		}
		callers.Wait()
		if sent := len(c.arrived(http.MethodGet)); sent > calls*3/2 {
			c.Errorf("%d calls were sent %d times", calls, sent)
		}
	})
}
