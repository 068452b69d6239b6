package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// ReportStalls watches the machine until the test ends, and logs its longest stalls if the test has failed.
// A stall excuses nothing. It says where to look.
func ReportStalls(t testing.TB) {
	file, err := os.CreateTemp(t.TempDir(), "probe")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	var timer, disk stall
	var watchers sync.WaitGroup
	watchers.Go(func() { timer = longestStall(ctx, 10*time.Millisecond, func() error { return nil }) })
	watchers.Go(func() {
		disk = longestStall(ctx, 200*time.Millisecond, func() error {
			_, err := file.WriteAt([]byte{1}, 0)
			return errors.Join(err, file.Sync())
		})
	})
	cpu, io := watchPressure("cpu"), watchPressure("io")
	t.Cleanup(func() {
		stop()
		watchers.Wait()
		_ = file.Close()
		if t.Failed() {
			t.Logf("the machine's longest stalls: of a timer %v, of a sync %v. Pressure: CPU %s, I/O %s",
				timer, disk, cpu(), io())
		}
	})
}

// stall is the time from when a probe was due until it had ended.
type stall struct {
	from   time.Time
	length time.Duration
	err    error // the last of any probe
}

// String gives the time of day as the processes' logs do.
func (s stall) String() string {
	text := fmt.Sprintf("%v from %s", s.length.Round(time.Millisecond), s.from.UTC().Format("15:04:05.000"))
	if s.err != nil {
		text += fmt.Sprintf(" (and one failed: %v)", s.err)
	}
	return text
}

func longestStall(ctx context.Context, every time.Duration, probe func() error) (longest stall) {
	for due := time.Now(); ; {
		if err := probe(); err != nil {
			longest.err = err
		}
		if late := time.Since(due); late >= longest.length {
			longest.from, longest.length = due, late
		}
		if ctx.Err() != nil {
			return longest
		}
		due = time.Now().Add(every)
		select {
		case <-time.After(every):
		case <-ctx.Done(): // one more round, since a stall may be what ended the test
		}
	}
}

// watchPressure returns a function that says for what share of the time since then some task waited for a resource.
func watchPressure(resource string) func() string {
	waited := func() (time.Duration, error) {
		proc, err := procfs.NewDefaultFS()
		if err != nil {
			return 0, err
		}
		stats, err := proc.PSIStatsForResource(resource)
		if err != nil {
			return 0, err
		}
		return time.Duration(stats.Some.Total) * time.Microsecond, nil
	}
	began := time.Now()
	before, beforeErr := waited()
	return func() string {
		after, err := waited()
		if beforeErr != nil || err != nil {
			return "unknown"
		}
		return fmt.Sprintf("%.0f%%", 100*(after-before).Seconds()/time.Since(began).Seconds())
	}
}
