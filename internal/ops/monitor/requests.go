package monitor

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3"
)

// trafficSpan is the least time over which Traffic is measured.
const trafficSpan = time.Second

// Requests counts a server's S3 requests. Observe takes no lock and allocates nothing.
type Requests struct {
	total          *prometheus.CounterVec
	byStatus       [s3.Kinds][600]atomic.Pointer[prometheus.Counter] // the children of total, once they have been used
	waits          [s3.Kinds]prometheus.Histogram
	received, sent prometheus.Counter
	queued         atomic.Int64 // a time.Duration
	failed         atomic.Uint64

	mu      sync.Mutex
	last    totals
	traffic *wire.Traffic
}

// totals is the requests since the process started.
type totals struct {
	at     time.Time
	waits  [len(wire.Traffic{}.Waits)]uint64
	failed uint64
}

// Requests adds the metrics of S3 requests.
func (m *Monitor) Requests() *Requests {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	r := &Requests{
		total: prometheus.NewCounterVec(
			prometheus.CounterOpts{Name: "baton_s3_requests_total", Help: "S3 requests answered."}, []string{"operation", "code"}),
		received: counter("baton_s3_received_bytes_total", "Bytes read from the bodies of S3 requests."),
		sent:     counter("baton_s3_sent_bytes_total", "Bytes written to the bodies of S3 responses."),
		last:     totals{at: time.Now()},
	}
	m.registry.MustRegister(r.total, r.received, r.sent)
	m.registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "baton_s3_queued_seconds_total", Help: "The time that S3 requests have waited for a turn."},
		func() float64 { return time.Duration(r.queued.Load()).Seconds() }))
	bounds := make([]float64, len(r.last.waits)-1)
	for class := range bounds {
		bounds[class] = wire.WaitBound(class).Seconds()
	}
	for kind := range s3.Kinds {
		r.waits[kind] = prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "baton_s3_wait_seconds", Help: "From the arrival of an S3 call, at its gateway or in the socket, to the header of its response.",
			ConstLabels: prometheus.Labels{"operation": kind.String()}, Buckets: bounds,
		})
		m.registry.MustRegister(r.waits[kind])
		// rate() misses the first increase of a series that did not exist before it.
		for _, status := range []int{http.StatusOK, http.StatusInternalServerError, http.StatusServiceUnavailable} {
			r.counter(kind, status)
		}
	}
	return r
}

func (r *Requests) counter(kind s3.Kind, status int) prometheus.Counter {
	slot := &r.byStatus[kind][status]
	if known := slot.Load(); known != nil {
		return *known
	}
	counter := r.total.WithLabelValues(kind.String(), strconv.Itoa(status))
	slot.Store(&counter)
	return counter
}

// Observe is the front end's s3.Options.Observe.
func (r *Requests) Observe(a s3.Answer) {
	if a.Limited {
		a.Status = http.StatusTooManyRequests // or one team at its limit would set off the alert on failures
	}
	r.counter(a.Kind, a.Status).Inc()
	r.waits[a.Kind].Observe(a.Wait.Seconds())
	r.queued.Add(int64(a.Queued))
	if a.Received > 0 {
		r.received.Add(float64(a.Received))
	}
	if a.Sent > 0 {
		r.sent.Add(float64(a.Sent))
	}
	if a.Status >= http.StatusInternalServerError {
		r.failed.Add(1)
	}
}

// Traffic returns the rates in the last span that has ended, or nil if it had no requests.
func (r *Requests) Traffic() *wire.Traffic {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.last.at) < trafficSpan {
		return r.traffic
	}
	old := r.last
	r.last, r.traffic = r.totals(), nil
	if r.last.waits != old.waits {
		seconds := float32(r.last.at.Sub(old.at).Seconds())
		r.traffic = &wire.Traffic{Failed: float32(r.last.failed-old.failed) / seconds}
		for class := range old.waits {
			r.traffic.Waits[class] = float32(r.last.waits[class]-old.waits[class]) / seconds
		}
	}
	return r.traffic
}

func (r *Requests) totals() totals {
	t := totals{at: time.Now(), failed: r.failed.Load()}
	for _, histogram := range r.waits {
		var metric dto.Metric
		_ = histogram.Write(&metric) // a histogram's never fails
		var quicker uint64
		for class, bucket := range metric.Histogram.Bucket {
			t.waits[class] += bucket.GetCumulativeCount() - quicker
			quicker = bucket.GetCumulativeCount()
		}
		t.waits[len(t.waits)-1] += metric.Histogram.GetSampleCount() - quicker
	}
	return t
}
