package routing

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
)

// getAtOnce returns how long it took to read the file so many times at once.
func (c *cluster) getAtOnce(calls int) time.Duration {
	began := time.Now()
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() { c.holds("k", "old") })
	}
	callers.Wait()
	return time.Since(began)
}

// delayFiles makes servers that pass every probe slow to serve files.
func (c *cluster) delayFiles(by func() time.Duration) {
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Path != extension.ReadyPath {
			time.Sleep(by())
		}
		front.ServeHTTP(w, r)
	})
}

func TestAPausedServerIsLeftThoughLateAnswersHaveUsedUpTheHedges(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		wakes := time.Now().Add(time.Minute)
		var paused atomic.Int64
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if r.URL.Query().Has("versions") {
				time.Sleep(time.Until(wakes))
			} else if paused.Load() == int64(id) {
				c.pause()
			}
			front.ServeHTTP(w, r)
		})
		var listers sync.WaitGroup
		defer listers.Wait()
		for range 500 {
			listers.Go(func() { _, _ = c.sdk.ListObjectVersions(c.Context(), &s3.ListObjectVersionsInput{Bucket: new(bucket)}) })
		}
		time.Sleep(time.Second)
		paused.Store(1)
		if took := c.getAtOnce(300); took > quietSpan {
			c.Errorf("it took %v: %+v", took, c.client.Stats())
		}
	})
}

func TestServersThatFailEveryCallGetLittleMoreThanTwiceAsMany(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if r.URL.Path == extension.ReadyPath {
				front.ServeHTTP(w, r)
				return
			}
			answer(http.StatusServiceUnavailable)(id, w, r, front)
		})
		const calls = 2000
		for range calls {
			if status, err := c.plainPut(0, http.NoBody, nil); status != http.StatusServiceUnavailable {
				c.Fatal(status, err)
			}
		}
		if sent := len(c.arrived(http.MethodPost)); sent > calls*3 {
			c.Errorf("%d calls were sent %d times", calls, sent)
		}
	})
}

// Each hedge wins here, and is itself quick.
func TestTwoCallsInAHundredAreHedgedThoughMoreWouldGain(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		var requests atomic.Int64
		c.delayFiles(func() time.Duration {
			if n := requests.Add(1); n%12 == 0 {
				return 20*time.Millisecond + time.Duration(n/12*37%100)*time.Millisecond/4
			}
			return time.Millisecond
		})
		const calls = 3000
		for range calls {
			c.holds("k", "old")
		}
		if hedges := c.client.Stats().Hedges; hedges > calls*3/100 || hedges < calls/100 {
			c.Errorf("%d of %d calls were hedged", hedges, calls)
		}
	})
}
