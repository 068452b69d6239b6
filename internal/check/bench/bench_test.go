package bench

import (
	"bytes"
	"compress/flate"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
)

func smallWorkload() Workload {
	w := DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Tail = 3, 60, 40, 1.5
	w.Deletes, w.Heads, w.Lists, w.HotGets, w.HotPuts = 0.1, 0.1, 0.02, 0.05, 0.1
	w.ColdGets, w.ColdFiles = 0.1, 20
	w.Tricklers, w.TrickleSize, w.TrickleFor, w.Swappers = 2, 100_000, 100*time.Millisecond, 6
	return w
}

func prepare(t *testing.T, target Target, w Workload) *Bench {
	t.Helper()
	b, err := New(target, w)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	if err := b.Prepare(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	return b
}

// runUntil makes a test's amount of work independent of the machine's speed.
func runUntil(t *testing.T, b *Bench, pace Pace, calls int64, also ...func() bool) *Result {
	load := b.Start(t.Context(), pace)
	unmet := func(met func() bool) bool { return !met() }
	for load.done.Load()+load.failed.Load() < calls || slices.ContainsFunc(also, unmet) {
		time.Sleep(10 * time.Millisecond)
	}
	return load.Stop()
}

func TestColdGetsFindFilesThatNoOtherCallTouches(t *testing.T) {
	t.Parallel()
	_, target := startFake(t, sound)
	w := DefaultWorkload()
	w.Buckets, w.Preload, w.Deletes, w.Heads, w.ColdGets, w.ColdFiles = 3, 0, 0.3, 0, 1, 20
	result := runUntil(t, prepare(t, target, w), Pace{Workers: 4}, 1000)
	if result.ByKind["cold get"].Count < 300 || result.ByKind["get"].Count > 0 || result.Misses > 0 {
		t.Fatal(result)
	}
}

func TestEveryFlawIsCaught(t *testing.T) {
	for f, want := range map[flaw]history.Fault{
		sound: "", failsAfterWrites: "",
		losesWrites: history.LostWrite, readsStale: history.StaleRead, resurrects: history.Resurrection,
		flipsBits: history.WrongBytes, mixesKeys: history.WrongBytes, inventsETags: history.WrongBytes,
		flipsWinners: history.VersionOrder, listsTooLittle: history.StaleRead, ignoresCondition: history.WrongCondition,
	} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			store, target := startFake(t, f)
			b := prepare(t, target, smallWorkload())
			swapped := func() bool { return b.swaps.Load() >= 20 }
			raced := func() bool { return f != ignoresCondition || store.ignored.Load() >= 20 }
			result := runUntil(t, b, Pace{Workers: 4}, 2000, swapped, raced)
			report, err := b.Verify(t.Context(), history.PromisedRefusal, nil)
			if want != "" {
				if err == nil || !slices.ContainsFunc(report.Violations, func(v history.Violation) bool { return v.Fault == want }) {
					t.Fatalf("want a %s, got %v", want, err)
				}
				return
			}
			if err != nil || report.Listings == 0 || report.Versioned == 0 || len(result.ByKind) != int(classShed) {
				t.Fatalf("%v\n%+v\n%v", err, report, result)
			}
			if retried := f == failsAfterWrites; retried != (result.Retries > 0) || retried != (report.Unknown > 0) {
				t.Fatalf("%d retries, %d unknown outcomes", result.Retries, report.Unknown)
			}
		})
	}
}

func TestOneLostFileIsFoundByTheReadBack(t *testing.T) {
	store, target := startFake(t, sound)
	b := prepare(t, target, smallWorkload())
	store.mu.Lock()
	delete(store.files, "/"+b.key(keyID{2, sharedKeys, 39}).String())
	store.mu.Unlock()
	if report, err := b.Verify(t.Context(), history.PromisedRefusal, nil); report.Broken != 1 || report.Violations[0].Fault != history.LostWrite {
		t.Fatalf("got %v", err)
	}
}

func TestAReadBackThatFailsIsNoPass(t *testing.T) {
	_, target := startFake(t, sound)
	b := prepare(t, target, smallWorkload())
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	b.Close()
	if report, err := b.Verify(ended, history.PromisedRefusal, nil); err == nil || report.Violations[0].Fault != history.Inconclusive {
		t.Fatalf("got %v", err)
	}
}

func TestADeadEndpointCostsRetriesAndNoFailure(t *testing.T) {
	store, target := startFake(t, sound)
	dead := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(dead.Close)
	target.Endpoints = append(target.Endpoints, dead.URL)
	b := prepare(t, target, smallWorkload())
	result := runUntil(t, b, Pace{Rate: 1000}, 300)
	if _, err := b.Verify(t.Context(), history.PromisedRefusal, nil); err != nil || result.Failed > 0 || result.Retries == 0 {
		t.Fatalf("%v\n%v", err, result)
	}
	if err := b.Clean(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	for path, f := range store.files {
		if f.body != nil {
			t.Fatalf("%s is left after Clean", path)
		}
	}
}

// A closed loop would send one request into the stall and report one slow call.
func TestAnOpenLoopChargesAStallToEveryRequestThatWasDue(t *testing.T) {
	store, target := startFake(t, sound)
	b := prepare(t, target, smallWorkload())
	store.mu.Lock()
	load := b.Start(t.Context(), Pace{Rate: 200})
	time.Sleep(2 * time.Second)
	store.mu.Unlock()
	result := load.Stop()
	first := result.Between(result.Began, result.Began.Add(900*time.Millisecond))
	if first.Count < 100 || first.OverOne != first.Count || result.BySecond[0].P50 < 1000 {
		t.Fatalf("the first 0.9 s: %+v", first)
	}
}

func TestPercentiles(t *testing.T) {
	var samples []sample
	for i := range 2000 {
		samples = append(samples, sample{wait: time.Duration(i+1) * time.Millisecond, failed: i == 0})
	}
	samples = append(samples, sample{wait: time.Hour, class: classTrickled})
	want := Waits{Count: 2000, Failed: 1, P50: 1000, P99: 1980, P999: 1998, Max: 2000, OverOne: 1000}
	if got := summarize(samples, getOrPut); got != want {
		t.Fatalf("got %+v", got)
	}
}

func TestBodies(t *testing.T) {
	b := newBodies(&Workload{Size: 300_000, Tail: 1.5, TrickleSize: 2*poolSize + 5})
	var sum, largest int64
	const n = 200_000
	for call := range history.Value(n) {
		size := b.size(call << callShift)
		sum, largest = sum+size, max(largest, size)
	}
	if math.Abs(float64(sum/n)/300_000-1) > 0.05 || largest != maxSizeFactor*300_000 {
		t.Fatalf("mean %d, largest %d", sum/n, largest)
	}

	value := history.Value(1<<callShift | trickledBit)
	content, _ := io.ReadAll(b.open(value))
	identify := func(content []byte) history.Value {
		got, err := b.identify(bytes.NewReader(content), int64(len(content)))
		if err != nil {
			t.Fatal(err)
		}
		return got
	}
	swapped := slices.Concat(content[:1<<20], content[2<<20:3<<20], content[1<<20:2<<20], content[3<<20:])
	if identify(content) != value || identify(swapped) != history.Garbled || identify(content[:len(content)-1]) != history.Garbled {
		t.Fatal("a whole body must be known, and a reordered or short one must not")
	}
	if _, err := b.identify(bytes.NewReader(content[:100]), int64(len(content))); err == nil {
		t.Fatal("a transfer that broke off must be an error")
	}
	wrong := slices.Concat(content[:99], []byte{^content[99]})
	if got, err := b.identify(bytes.NewReader(wrong), int64(len(content))); got != history.Garbled || err != nil {
		t.Fatalf("a wrong byte in a transfer that broke off gives %v, %v", got, err)
	}
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	_, _ = packer.Write(content[:1<<20])
	_ = packer.Close()
	if packed.Len() < 1<<20 {
		t.Fatalf("1 MiB compressed to %d bytes", packed.Len())
	}
}
