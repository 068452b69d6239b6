package pieces

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

var liveBytes = flag.Int("live", 2<<30, "the bytes that BenchmarkOverwrite keeps stored")

// cost returns the process's CPU time, and the bytes that it has caused to be written to a device.
func cost(b *testing.B) (time.Duration, int64) {
	var u syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

// BenchmarkOverwrite fills a store, and then measures replacing random pieces of 150 to 450 KB, with reads of others.
// Give it a count that overwrites everything several times: -benchtime 30000x.
func BenchmarkOverwrite(b *testing.B) {
	for _, c := range []struct{ callers, reads int }{{1, 0}, {32, 0}, {32, 3}} {
		b.Run(fmt.Sprintf("callers=%d,reads=%d", c.callers, c.reads), func(b *testing.B) {
			if b.N > 1 { // the trial run would only fill a store for nothing
				benchmarkOverwrite(b, c.callers, c.reads)
			}
		})
	}
}

// benchCaller keeps a group of its own at a constant number of pieces.
type benchCaller struct {
	store  *Store
	group  record.GroupID
	data   []byte
	live   []Info
	stored int64
	waits  []time.Duration
}

func (c *benchCaller) put() (Info, error) {
	p := Piece{ID: record.NewBlobID(c.group, 1, rand.Uint64()), Data: buffer.Of(c.data[:150_000+rand.IntN(300_000)])}
	p.Key.Name, p.Sums = "projects/0123456789abcdef/page.fig", record.SumBlob(p.ID, p.Data.Bytes())
	began := time.Now()
	err := c.store.Put(p)
	c.waits = append(c.waits, time.Since(began))
	c.stored += int64(p.Data.Len())
	return Info{ID: p.ID, Size: p.Data.Len()}, err
}

func (c *benchCaller) overwrite(reads int) (err error) {
	old := &c.live[rand.IntN(len(c.live))]
	drop := c.store.Drop(old.ID)
	*old, err = c.put()
	for range reads {
		p, readErr := c.store.Get(c.live[rand.IntN(len(c.live))].ID)
		p.Data.Release()
		err = errors.Join(err, readErr)
	}
	return errors.Join(err, drop.Wait())
}

func benchmarkOverwrite(b *testing.B, count, reads int) {
	dir := b.TempDir()
	s := openReal(b, Tuning{}, 24*time.Hour, dir)
	callers := make([]*benchCaller, count)
	for i := range callers {
		callers[i] = &benchCaller{store: s, group: record.GroupID(i), data: piece(1, 1, 450_000).Data.Bytes()}
	}
	repeat := func(times int, step func(*benchCaller) error) {
		var wg sync.WaitGroup
		for _, c := range callers {
			c.stored, c.waits = 0, nil
			wg.Go(func() {
				for range max(times/count, 1) {
					if err := step(c); err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		wg.Wait()
	}
	repeat(*liveBytes/300_000, func(c *benchCaller) error {
		info, err := c.put()
		c.live = append(c.live, info)
		return err
	})
	cpuBefore, writtenBefore := cost(b)
	b.ResetTimer()
	repeat(b.N, func(c *benchCaller) error { return c.overwrite(reads) })
	b.StopTimer()
	cpu, written := cost(b)

	var stored, live float64
	var waits []time.Duration
	for _, c := range callers {
		stored, waits = stored+float64(c.stored), append(waits, c.waits...)
		for _, info := range c.live {
			live += float64(info.Size)
		}
	}
	slices.Sort(waits)
	var file syscall.Stat_t
	must(b, syscall.Stat(filepath.Join(dir, piecesDir, dataName(0)), &file))
	b.ReportMetric(stored/1e6/b.Elapsed().Seconds(), "MB/s")
	b.ReportMetric(float64(written-writtenBefore)/stored, "written/byte")
	b.ReportMetric(float64(file.Blocks*512)/live, "used/byte")
	b.ReportMetric((cpu-cpuBefore).Seconds()*1e9/stored, "cpu-ms/MB")
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkOpen measures a start, and the heap after it, against the number of pieces.
func BenchmarkOpen(b *testing.B) {
	for _, count := range []int{5_000, 500_000} {
		b.Run(fmt.Sprint("pieces=", count), func(b *testing.B) {
			dir := b.TempDir()
			s := openReal(b, Tuning{}, time.Hour, dir)
			env.Each(env.Real(0), rand.Perm(count), 256, func(n int) {
				if err := s.Put(piece(record.GroupID(n%50), uint64(n+1), 100)); err != nil {
					b.Error(err)
				}
			})
			for b.Loop() {
				b.StopTimer()
				must(b, s.Close())
				b.StartTimer()
				s = openReal(b, Tuning{}, time.Hour, dir)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
			b.ReportMetric(float64(s.volumes[0].index.Size())/float64(count), "index-B/piece")
		})
	}
}

// BenchmarkRetire measures emptying a disk of b.N pieces onto another, with the mover's rests.
func BenchmarkRetire(b *testing.B) {
	dirs := []string{b.TempDir(), b.TempDir()}
	s := openReal(b, Tuning{}, 24*time.Hour, dirs[1])
	c := &benchCaller{store: s, data: piece(1, 1, 450_000).Data.Bytes()}
	for n := range b.N {
		c.group = record.GroupID(n % 8)
		_, err := c.put()
		must(b, err)
	}
	must(b, s.Close())
	s = openReal(b, Tuning{}, 24*time.Hour, dirs...)
	b.ResetTimer()
	must(b, s.Retire(dirs[1], true))
	for s.Disks()[1].Err == nil {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(float64(c.stored)/1e6/b.Elapsed().Seconds(), "MB/s")
}

// BenchmarkPutsBesideColdReads measures how puts and the reads of shards hold each other up.
// Each shard leaves the page cache after its read.
func BenchmarkPutsBesideColdReads(b *testing.B) {
	const shards, readers = 2000, 16
	s := openReal(b, Tuning{}, 24*time.Hour, b.TempDir())
	shard := func(n int) record.BlobID { return record.NewBlobID(2, 1, uint64(n)).Piece(1) }
	data := piece(1, 1, 60_000).Data
	env.Each(s.options.Runtime, rand.Perm(shards), 32, func(n int) {
		if err := s.Put(Piece{ID: shard(n), Sums: record.SumBlob(shard(n), data.Bytes()), Data: data}); err != nil {
			b.Error(err)
		}
	})
	file := s.volumes[0].data.files[0]
	file.Uncache(0, 0)
	cpuBefore, _ := cost(b)
	var putting time.Duration
	var reads atomic.Int64
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	for range readers {
		running.Go(func() {
			for ; ctx.Err() == nil; reads.Add(1) {
				c, err := s.read(reading{id: shard(rand.IntN(shards)), length: data.Len(), forClient: true})
				if err != nil {
					b.Error(err)
					return
				}
				file.Uncache(c.Extents[0].Start.bytes(), c.Extents[0].Pages.bytes())
				discard(c)
			}
		})
	}
	for n := shards; b.Loop(); {
		batch, ids := make([]Piece, 16), make([]record.BlobID, 16)
		for i := range batch {
			batch[i], ids[i] = Piece{ID: shard(n), Sums: record.SumBlob(shard(n), data.Bytes()), Data: data}, shard(n)
			n++
		}
		began := time.Now()
		must(b, errors.Join(s.PutAll(batch)...))
		putting += time.Since(began)
		s.Drop(ids...)
		time.Sleep(20 * time.Millisecond)
	}
	stop()
	running.Wait()
	cpu, _ := cost(b)
	b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/float64(reads.Load()), "cpu-µs/read")
	b.ReportMetric(putting.Seconds()*1e3/float64(b.N), "ms/batch")
	b.ReportMetric(float64(reads.Load())/b.Elapsed().Seconds(), "reads/s")
}
