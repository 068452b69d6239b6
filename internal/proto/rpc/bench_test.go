package rpc

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func cpuTime() time.Duration {
	var u syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// benchmarkCalls runs closed-loop callers over one connection. cpu-µs/op covers the client and the server.
func benchmarkCalls(b *testing.B, callers int, req *wire.Request, reply *wire.Reply) {
	r := newRig(b, func(*wire.Request) *wire.Reply { return reply })
	must(r.call(req, patience))
	// A server has a large live heap, so it collects garbage far less often than a bare benchmark would.
	heap := make([]byte, 128<<20)
	b.SetBytes(int64(req.Payload.Len()))
	b.ReportAllocs()
	b.ResetTimer()
	began := cpuTime()
	var calls atomic.Int64
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			errs := make(chan error, 1)
			done := func(_ *wire.Reply, err error) { errs <- err }
			for calls.Add(1) <= int64(b.N) {
				r.client.Send(r.address, req, 5*time.Second, done)
				must(0, <-errs)
			}
		})
	}
	all.Wait()
	b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
	runtime.KeepAlive(heap)
}

func BenchmarkQuery(b *testing.B) {
	req := &wire.Request{Query: &wire.Query{Key: record.Key{Bucket: 1, Name: "teams/0123/files/a-design-file-0123456789.fig"}}}
	for _, callers := range []int{1, 8, 128} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			benchmarkCalls(b, callers, req, &wire.Reply{Entries: make([]record.Entry, 1)})
		})
	}
}

func BenchmarkStage(b *testing.B) {
	for _, kb := range []int{4, 300, 4096} {
		b.Run(fmt.Sprint("KiB=", kb), func(b *testing.B) { benchmarkCalls(b, 8, stage(make([]byte, kb<<10)), &wire.Reply{}) })
	}
}

// BenchmarkHandshake dials, makes one call and hangs up. cpu-µs/op covers the client and the server.
func BenchmarkHandshake(b *testing.B) {
	r, began := newRig(b, echo), cpuTime()
	for b.Loop() {
		must(r.call(ping(), patience))
		r.client.sweep(never)
	}
	b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
}
