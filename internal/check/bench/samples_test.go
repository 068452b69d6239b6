package bench

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
)

func TestMergedFiguresAreThoseOfOneLoad(t *testing.T) {
	rng, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1000, 0)
	var shared []sample
	var loads []*Samples
	var bytes int64
	for _, began := range []time.Duration{-1500 * time.Millisecond, 0} {
		r := &Result{Began: start.Add(began)}
		for due := time.Duration(0); due < 5*time.Second; due += time.Millisecond {
			s := sample{due: due, wait: time.Duration(rng.Int64N(2e9)), class: class(rng.IntN(3)), failed: rng.IntN(50) == 0}
			s.size = rng.Int32N(1000)
			r.Timed = append(r.Timed, TimedCall{Due: r.Began.Add(due)})
			r.samples = append(r.samples, s)
			if began+due >= 0 && began+due < 3*time.Second {
				shared = append(shared, s)
				if !s.failed {
					bytes += int64(s.size)
				}
			}
		}
		file := filepath.Join(t.TempDir(), "waits")
		if err := r.SaveSamples(file); err != nil {
			t.Fatal(err)
		}
		load, err := LoadSamples(file)
		if err != nil {
			t.Fatal(err)
		}
		loads = append(loads, load)
	}
	if from, to := max(loads[0].From, loads[1].From), min(loads[0].To, loads[1].To); from != 1000 || to != 1003 {
		t.Errorf("both loads ran from %d to %d, want 1000 to 1003", from, to)
	}
	got := Merge(1000, 1003, loads...)
	if want := summarize(shared, getOrPut); got.Waits != want || got.Bytes != bytes || len(got.Timed) != len(shared) {
		t.Errorf("merged %+v, %d bytes and %d timed calls, want %+v, %d and %d", got.Waits, got.Bytes, len(got.Timed), want, bytes, len(shared))
	}
	if _, err := LoadSamples("samples_test.go"); err == nil {
		t.Error("a file that holds no samples was loaded")
	}
}

func TestOnlyTimedCallsAskForTheirTiming(t *testing.T) {
	t.Parallel()
	store, target := startFake(t, sound)
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(extension.TimingHeader) != "" {
			asked.Add(1)
			w.Header().Set(timingHeader, "bytes;dur=7")
		}
		store.ServeHTTP(w, r)
	}))
	defer server.Close()
	target.Endpoints, target.TimeOneIn = []string{server.URL}, 10
	w := OldFleet(100, time.Second)
	w.Size = 1000
	b := prepare(t, target, w)
	asked.Store(0)
	r := runUntil(t, b, Pace{Workers: 4}, 2000)
	if timed := len(r.Timed); int64(timed) != asked.Load() || timed < r.Waits.Count/20 || timed > r.Waits.Count/5 {
		t.Fatalf("of %d calls, %d asked and %d were timed", r.Waits.Count, asked.Load(), timed)
	}
	if got := r.Timed[0].Parts[slices.Index(PartNames(), "bytes")]; got != 7 {
		t.Errorf("a call waited %v ms for bytes, want 7", got)
	}
}
