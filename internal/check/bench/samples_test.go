package bench

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"
)

func TestMergedFiguresAreThoseOfOneLoad(t *testing.T) {
	rng, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1000, 0)
	var shared []sample
	files := []string{filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")}
	for i, began := range []time.Duration{-1500 * time.Millisecond, 0} {
		r := &Result{Began: start.Add(began)}
		for due := time.Duration(0); due < 5*time.Second; due += time.Millisecond {
			s := sample{due: due, wait: time.Duration(rng.Int64N(2e9)), class: class(rng.IntN(3)), failed: rng.IntN(50) == 0}
			r.samples = append(r.samples, s)
			if began+due >= 0 && began+due < 3*time.Second {
				shared = append(shared, s)
			}
		}
		if err := r.SaveSamples(files[i]); err != nil {
			t.Fatal(err)
		}
	}
	got, err := Merge(files...)
	if err != nil {
		t.Fatal(err)
	}
	if want := summarize(shared, getOrPut); got.Waits != want || !got.Began.Equal(start) || got.Seconds != 3 {
		t.Errorf("merged %+v for %v s from %v, want %+v for 3 s from %v", got.Waits, got.Seconds, got.Began, want, start)
	}
	if _, err := Merge("samples_test.go"); err == nil {
		t.Error("a file that holds no samples was merged")
	}
}
