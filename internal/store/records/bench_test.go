package records

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

func benchStore(b *testing.B) *Store {
	s, err := openReal(b.TempDir(), Tuning{})
	must(b, err)
	b.Cleanup(func() { must(b, s.Close()) })
	return s
}

func benchKey(n int) record.Key {
	h := record.Hash(key(n).Name)
	return record.Key{Bucket: record.BucketID(h % 2000), Name: fmt.Sprintf("projects/%016x/page.fig", h)}
}

func benchEntry(n int, body []byte) record.Entry {
	e := inlineEntry(benchKey(n), record.Ballot{Window: 1, Counter: 1, Write: record.WriteID(rand.Uint64())}, 0)
	e.Record.Inline, e.Record.Size = body, int64(len(body))
	e.Record.Meta = record.Meta{ETag: fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), Modified: time.Now().UnixNano()}
	return e
}

func usage(b *testing.B) (u syscall.Rusage) {
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return u
}

func cpuTime(b *testing.B) time.Duration {
	u := usage(b)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// deviceBytes returns how many bytes the process has caused to be written to a disk.
func deviceBytes(b *testing.B) int64 { return usage(b).Oublock * 512 }

// measure runs op b.N times from a number of callers, and reports the waits and the whole process's CPU time.
func measure(b *testing.B, callers int, op func(n int) error) {
	var next atomic.Int64
	var wg sync.WaitGroup
	waits, cpu, written := make([]time.Duration, b.N), cpuTime(b), deviceBytes(b)
	b.ReportAllocs()
	b.ResetTimer()
	for range callers {
		wg.Go(func() {
			for n := int(next.Add(1)) - 1; n < b.N; n = int(next.Add(1)) - 1 {
				began := time.Now()
				if err := op(n); err != nil {
					b.Error(err)
					return
				}
				waits[n] = time.Since(began)
			}
		})
	}
	wg.Wait()
	b.StopTimer()
	b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(deviceBytes(b)-written)/float64(b.N), "written-B/op")
	slices.Sort(waits)
	b.ReportMetric(float64(waits[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[b.N*999/1000].Microseconds()), "p99.9-µs")
}

func BenchmarkCommit4KB(b *testing.B) {
	for _, callers := range []int{1, 8, 64} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			s, body := benchStore(b), content(4<<10, 1, 1)
			measure(b, callers, func(n int) error {
				e := benchEntry(n, body)
				return s.Submit(Batch{Commit: &e}).Wait()
			})
		})
	}
}

// load merges n records with the same body, in batches.
func load(b *testing.B, s *Store, n int, body []byte) {
	for at := 0; at < n; at += 1000 {
		var batch Batch
		for i := at; i < min(at+1000, n); i++ {
			batch.Merge = append(batch.Merge, benchEntry(i, body))
		}
		must(b, s.Submit(batch).Wait())
	}
}

// BenchmarkOverwrite4KB includes compaction. Two overwrites in three go to a twentieth of the files.
func BenchmarkOverwrite4KB(b *testing.B) {
	const n = 100_000
	s, body := benchStore(b), content(4<<10, 1, 1)
	load(b, s, n, body)
	measure(b, 64, func(i int) error {
		e := benchEntry(rand.IntN([]int{n / 20, n / 20, n}[i%3]), body)
		e.Record.Ballot.Counter += uint64(i + 1)
		return s.Submit(Batch{Commit: &e}).Wait()
	})
}

func BenchmarkGet4KB(b *testing.B) {
	const n = 100_000
	s := benchStore(b)
	load(b, s, n, content(4<<10, 1, 1))
	for _, inline := range []bool{false, true} {
		b.Run(fmt.Sprint("body=", inline), func(b *testing.B) {
			measure(b, 1, func(int) error {
				_, err := s.Get(benchKey(rand.IntN(n)), inline)
				return err
			})
		})
	}
}

// BenchmarkOpenAfterACrash reopens a copy of a store that was taken just before a checkpoint fell due.
func BenchmarkOpenAfterACrash(b *testing.B) {
	dir := b.TempDir()
	s, err := openReal(dir, Tuning{})
	must(b, err)
	s.background.Stop()
	load(b, s, checkpointRows/2, content(4<<10, 1, 1))
	for b.Loop() {
		b.StopTimer()
		crashed := b.TempDir()
		must(b, os.CopyFS(crashed, os.DirFS(dir)))
		b.StartTimer()
		reopened, err := openReal(crashed, Tuning{})
		b.StopTimer()
		must(b, err)
		must(b, errors.Join(reopened.Close(), os.RemoveAll(crashed)))
		b.StartTimer()
	}
	must(b, s.Close())
}
