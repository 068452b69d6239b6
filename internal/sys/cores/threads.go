package cores

import (
	"context"
	"math"
	"net/http"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// quietLook is how often the load is looked at while no request arrives.
	quietLook = 200 * time.Millisecond
	never     = math.MaxInt64
)

// Threads makes GOMAXPROCS follow the load, between 1 and Count.
//
// While the runtime has a thread to spare, it wakes that thread for every goroutine that becomes ready, and mostly
// for nothing. With none to spare, the thread that read a message also does the work that it causes.
// journal/decisions/threads-that-follow-the-load.md has the gain, and the rules that lost.
type Threads struct {
	began time.Time
	// due is when the next look may be taken. Whoever changes it to never has the fields below, until it sets it again.
	due       atomic.Int64
	rule      rule
	latencies [1]metrics.Sample
}

// NewThreads changes nothing until Follow.
func NewThreads(work Work) *Threads {
	t := &Threads{began: time.Now(), rule: rule{threads: Count(), most: Count(), work: work}}
	t.latencies[0].Name = "/sched/latencies:seconds"
	t.due.Store(never)
	return t
}

// Follow runs until ctx ends. Libraries such as Pebble size themselves by GOMAXPROCS, so open them first.
func (t *Threads) Follow(ctx context.Context) {
	time.Sleep(time.Until(time.Now().Truncate(quietLook).Add(quietLook))) // other regular tasks wake then too
	ticker := time.NewTicker(quietLook)
	defer ticker.Stop()
	t.resume()
	for ctx.Err() == nil {
		<-ticker.C
		t.Notice()
	}
}

// Notice must be called as each request arrives, since a timer quick enough to catch a burst would keep waking an idle process.
// It never blocks, and usually only reads the clock.
func (t *Threads) Notice() {
	due := t.due.Load()
	if int64(time.Since(t.began)) < due || !t.due.CompareAndSwap(due, never) {
		return
	}
	before, now := t.rule.threads, t.read()
	after := t.rule.see(now)
	if after == before {
		t.due.Store(int64(now.at + shortSpan))
		return
	}
	go func() {
		// This stops the world, usually for under 0.1 ms. It first waits for a garbage collection to end.
		runtime.GOMAXPROCS(after)
		t.resume()
		if after > before {
			time.AfterFunc(shortSpan, t.Notice) // a few long transfers may need still more, and bring no further request
		}
	}()
	runtime.Gosched() // or that goroutine would wait behind the backlog that it is to relieve
}

// Handler calls Notice for each HTTP request.
func (t *Threads) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Notice()
		next.ServeHTTP(w, r)
	})
}

// resume begins both of the rule's spans anew.
func (t *Threads) resume() {
	now := t.read()
	t.rule.last, t.rule.first = now, now
	t.due.Store(int64(now.at + shortSpan))
}

func (t *Threads) read() load {
	l := load{at: time.Since(t.began), used: Used()}
	metrics.Read(t.latencies[:])
	histogram := t.latencies[0].Value.Float64Histogram()
	for i, n := range histogram.Counts {
		l.waits += n
		l.waited += time.Duration(n) * time.Duration(max(histogram.Buckets[i], 0)*float64(time.Second))
	}
	return l
}
