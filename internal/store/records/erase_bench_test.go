package records

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// BenchmarkErase stores b.N files of 4 KiB, and three times deletes a thousandth of them. It erases those by the first
// pass, by a later pass, and for comparison by compacting every segment.
func BenchmarkErase(b *testing.B) {
	s, body := benchStore(b), content(4<<10, 1, 1)
	numbers := make([]int, b.N)
	for n := range numbers {
		numbers[n] = n
	}
	env.Each(s.rt, numbers, 64, func(n int) {
		e := benchEntry(n, body)
		if err := s.Submit(Batch{Commit: &e}).Wait(); err != nil {
			b.Error(err)
		}
	})
	pass := func() { must(b, (&erasePass{s: s}).run(0)) }
	compact := func() {
		must(b, s.endSegments())
		for _, id := range s.endedSegments() {
			must(b, s.compact(id))
		}
		must(b, s.checkpoint())
		must(b, s.index.Purge(func() bool { return true }))
	}
	for round, way := range []struct {
		name  string
		erase func()
	}{{"first", pass}, {"later", pass}, {"compact", compact}} {
		for n := round; n < b.N; n += 1000 {
			e := tombstone(benchKey(n), record.Ballot{Window: 1, Counter: 2})
			must(b, s.Submit(Batch{Commit: &e}).Wait())
			must(b, s.Forget(e.Key, 2))
		}
		began, written := time.Now(), deviceBytes(b)
		way.erase()
		b.ReportMetric(time.Since(began).Seconds(), "s-"+way.name)
		b.ReportMetric(float64(deviceBytes(b)-written)/1e6, "MB-"+way.name)
	}
	b.ReportMetric(float64(s.index.Size())/1e6, "MB-index")
}
