package bench

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// class is a kind of call, as the report tells them apart.
type class uint8

const (
	classGet class = iota
	classPut
	classColdGet
	classHotGet
	classHotPut
	classDelete
	classHead
	classList
	classTrickled // its wait runs from when its last byte was due
	classSwap     // a GET, then a conditional write that races with others
	classShed     // any call of an overload that got SlowDown
	classes
)

func (c class) String() string {
	return [classes]string{
		"get", "put", "cold get", "hot get", "hot put", "delete", "head", "list", "trickled", "swap", "shed",
	}[c]
}

// sample is one call. Its wait runs from when it was due until its last attempt ended.
type sample struct {
	due, wait time.Duration
	size      int32 // of a GET's or a PUT's body
	class     class
	failed    bool
}

// Waits sums up a set of calls. Failed ones count too, with the time that they took to fail.
type Waits struct {
	Count   int     `json:"count"`
	Failed  int     `json:"failed"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p999_ms"`
	Max     float64 `json:"max_ms"`
	OverOne int     `json:"over_1s"`
}

func summarize(samples []sample, include func(*sample) bool) Waits {
	var w Waits
	var waits []time.Duration
	for i := range samples {
		if s := &samples[i]; include(s) {
			waits = append(waits, s.wait)
			if s.failed {
				w.Failed++
			}
			if s.wait > time.Second {
				w.OverOne++
			}
		}
	}
	w.Count = len(waits)
	if w.Count == 0 {
		return w
	}
	slices.Sort(waits)
	at := func(share float64) float64 { return milliseconds(waits[int(math.Ceil(share*float64(w.Count)))-1]) }
	w.P50, w.P99, w.P999, w.Max = at(0.5), at(0.99), at(0.999), at(1)
	return w
}

// SummarizeWaits sums up the waits of calls that all succeeded.
func SummarizeWaits(waits []time.Duration) Waits {
	samples := make([]sample, len(waits))
	for i, wait := range waits {
		samples[i].wait = wait
	}
	return summarize(samples, func(*sample) bool { return true })
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func getOrPut(s *sample) bool { return s.class <= classHotPut }

// The span around a boundary over which a handover is judged.
const (
	SpanBefore = 5 * time.Second
	SpanAfter  = 25 * time.Second
)

// Result is what one Load measured.
type Result struct {
	Began   time.Time `json:"began"`
	Seconds float64   `json:"seconds"`
	// Rate counts the calls a second that succeeded, apart from trickled and conditional writes.
	Rate    float64 `json:"ops_per_second"`
	Failed  int     `json:"failed"`
	Retries int64   `json:"retries"`          // those of the routing client are not seen
	Misses  int64   `json:"misses"`           // GETs and HEADs that found no file
	Unsent  int     `json:"unsent,omitempty"` // calls of an overload that found every connection busy
	Written int64   `json:"written_bytes"`    // since the run began, the preload included
	// These count the conditional writes whose outcome was unknown while other writes could hide it, by whether they took 250 ms.
	HiddenAfterStall int `json:"hidden_after_stall,omitempty"`
	HiddenAtOnce     int `json:"hidden_at_once,omitempty"`
	// Errors counts failed attempts by cause, and Failures counts failed calls by "KIND: CAUSE".
	Failures map[string]int `json:"failures,omitempty"`
	Errors   map[string]int `json:"errors,omitempty"`

	Waits    Waits            `json:"waits"` // of GETs and PUTs
	ByKind   map[string]Waits `json:"by_kind"`
	BySecond []Waits          `json:"by_second"` // of GETs and PUTs, by when they were due
	// MaxLag is the longest that the generator itself was late with a request. The waits include it.
	MaxLag float64 `json:"max_lag_ms"`

	// CPU time for each successful call. The servers' is 0 if their processes are not known.
	ServerCPU float64 `json:"server_cpu_us_per_op"`
	ProxyCPU  float64 `json:"proxy_cpu_us_per_op,omitempty"`
	ClientCPU float64 `json:"client_cpu_us_per_op"`
	// ServerMemory is the most that any one of the store's processes held.
	ServerMemory int `json:"server_peak_rss_bytes"`

	// Bytes counts the bodies of the GETs and PUTs that succeeded. Only Merge sets it.
	Bytes int64       `json:"-"`
	Timed []TimedCall `json:"-"`

	samples []sample   // by due time, which counts from Began
	slow    []slowCall // the GETs and PUTs that took notedFrom, if the Target has Explain
}

func (r *Result) summarize() {
	r.Waits, r.ByKind = summarize(r.samples, getOrPut), map[string]Waits{}
	for c := range classes {
		if w := summarize(r.samples, func(s *sample) bool { return s.class == c }); w.Count > 0 {
			r.ByKind[c.String()] = w
			r.Failed += w.Failed
		}
	}
	for at := time.Duration(0); at.Seconds() < math.Round(r.Seconds); at += time.Second {
		r.BySecond = append(r.BySecond, r.Between(r.Began.Add(at), r.Began.Add(at+time.Second)))
	}
}

// Err says whether any call failed.
func (r *Result) Err() error {
	if r.Failed > 0 {
		return fmt.Errorf("%d calls failed: %v", r.Failed, r.Failures)
	}
	return nil
}

// Between sums up the GETs and PUTs that were due in a span of time.
func (r *Result) Between(from, to time.Time) Waits {
	index := func(t time.Time) int {
		i, _ := slices.BinarySearchFunc(r.samples, t.Sub(r.Began), func(s sample, d time.Duration) int { return int(s.due - d) })
		return i
	}
	return summarize(r.samples[index(from):index(to)], getOrPut)
}

// Around sums up the GETs and PUTs from SpanBefore a boundary to SpanAfter it.
func (r *Result) Around(boundary time.Time) Waits {
	return r.Between(boundary.Add(-SpanBefore), boundary.Add(SpanAfter))
}
