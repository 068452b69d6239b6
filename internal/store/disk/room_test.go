package disk

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestTheIndexOutlastsAnyRefusalOfRoom(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		var mu sync.Mutex
		var refusing atomic.Bool
		var waits atomic.Int32
		random, sound := rand.New(rand.NewPCG(1, uint64(errno))), soundIndex(t)
		full := errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if refusing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && random.IntN(5) == 0 {
				return errno
			}
			return nil
		}))
		files := AwaitingRoom(full, func() bool { return waits.Add(1) > 0 })
		index, err := OpenPebble(files, "index", 1<<28, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		must(t, err)
		refusing.Store(true)
		addTables(t, index, 30)
		refusing.Store(false)
		crashed := sound.CrashClone(vfs.CrashCloneCfg{})
		must(t, index.Close())

		index, err = OpenPebble(crashed, "index", 1<<28, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		must(t, err)
		var last string
		must(t, index.Get([]byte("z"), func(value []byte) { last = string(value) }))
		must(t, index.Close())
		if last != strconv.Itoa(29) || waits.Load() < 30 {
			t.Fatalf("%v: the last value is %q, after %d waits", errno, last, waits.Load())
		}
	}
}

// forgetful loses what a refused sync covered, as Linux may.
type forgetful struct {
	vfs.File
	synced, size int64
	refusals     int
}

func (f *forgetful) Write(b []byte) (int, error) {
	f.size += int64(len(b))
	return f.File.Write(b)
}

func (f *forgetful) Sync() error {
	if f.refusals%2 == 0 {
		f.refusals++
		_, _ = f.WriteAt(make([]byte, f.size-f.synced), f.synced)
		return syscall.ENOSPC
	}
	f.refusals, f.synced = 0, f.size
	return nil
}

func TestWhatARefusedSyncCoveredIsWrittenAgain(t *testing.T) {
	inner, err := vfs.NewMem().Create("MANIFEST", vfs.WriteCategoryUnspecified)
	must(t, err)
	f := &patientFile{File: &forgetful{File: inner}, await: func() bool { return true }}
	for _, text := range []string{"first ", "second"} {
		_, err := f.Write([]byte(text))
		must(t, err)
		must(t, f.Sync())
	}
	got := make([]byte, 12)
	if _, err := inner.ReadAt(got, 0); err != nil || string(got) != "first second" {
		t.Fatalf("%q: %v", got, err)
	}
}
