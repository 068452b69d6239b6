package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkSyncMethod compares ways to make an append durable on this machine's file system.
// Each pays for its own preparation, which it does a step ahead of the writes.
func BenchmarkSyncMethod(b *testing.B) {
	const step = 1 << 20
	buffer, err := unix.Mmap(-1, 0, step, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	must(b, err)
	grow := func(*os.File, int64) error { return nil }
	allocate := func(f *os.File, at int64) error { return unix.Fallocate(int(f.Fd()), 0, at, step) }
	prewrite := func(f *os.File, at int64) error {
		_, err := f.WriteAt(buffer, at)
		return err
	}
	prewritePages := func(f *os.File, at int64) (err error) {
		for page := int64(0); page < step && err == nil; page += 16 << 10 {
			_, err = f.WriteAt(buffer[:16<<10], at+page)
		}
		return err
	}
	for _, size := range []int64{4 << 10, 32 << 10, 300 << 10} {
		for _, method := range []struct {
			name    string
			flags   int
			prepare func(f *os.File, at int64) error
		}{
			{"grow", 0, grow}, {"allocate", 0, allocate}, {"prewrite", 0, prewrite}, {"prewrite-small", 0, prewritePages},
			{"allocate+direct", unix.O_DIRECT, allocate}, {"prewrite+direct", unix.O_DIRECT, prewrite},
		} {
			b.Run(fmt.Sprintf("%dKB/%s", size>>10, method.name), func(b *testing.B) {
				f, err := os.OpenFile(filepath.Join(b.TempDir(), "log"), os.O_RDWR|os.O_CREATE|method.flags, 0o600)
				must(b, err)
				cpu := cpuTime(b)
				for at, prepared := int64(0), int64(0); b.Loop(); at += size {
					if at+size > prepared {
						must(b, method.prepare(f, prepared))
						prepared += step
					}
					_, err := f.WriteAt(buffer[:size], at)
					must(b, errors.Join(err, unix.Fdatasync(int(f.Fd()))))
				}
				b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
				must(b, f.Close())
			})
		}
	}
	must(b, unix.Munmap(buffer))
}

func cpuTime(b *testing.B) time.Duration {
	var u unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
