package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// addTables flushes n tables that overlap, so that enough of them start a compaction.
func addTables(t *testing.T, index Index, n int) {
	for i := range n {
		txn, err := index.Begin()
		must(t, err)
		txn.Set([]byte("a"), fmt.Append(nil, i))
		txn.Set([]byte("z"), fmt.Append(nil, i))
		must(t, errors.Join(txn.Commit(), index.Flush()))
	}
}

// failures collects what an index takes to be fatal.
type failures chan error

func (f failures) report(err error) {
	select {
	case f <- err:
	default:
	}
}

// useIndex opens an index, reads it and closes it.
func useIndex(files vfs.FS, fatal failures) error {
	index, err := OpenPebble(files, "index", 1<<28, slog.New(slog.DiscardHandler), fatal.report)
	if err != nil {
		return err
	}
	all := index.Range(nil, []byte("zz"))
	return errors.Join(all(func(_, _ []byte) bool { return true }), index.Get([]byte("a"), func([]byte) {}), index.Close())
}

func soundIndex(t *testing.T) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	index, err := OpenPebble(files, "index", 1<<28, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	addTables(t, index, 2)
	must(t, index.Close())
	return files
}

// failingAt fails the nth call that an index makes among those that count.
func failingAt(sound *vfs.MemFS, n int32, errno syscall.Errno, counts func(errorfs.Op) bool) (vfs.FS, *atomic.Int32) {
	calls := new(atomic.Int32)
	files := sound.CrashClone(vfs.CrashCloneCfg{})
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if counts(op) && calls.Add(1) == n {
			return &fs.PathError{Op: "read", Path: op.Path, Err: errno}
		}
		return nil
	})), calls
}

// pebbleSurvives leaves out the writes of a manifest, after whose failure Pebble must not go on, and panics.
func pebbleSurvives(op errorfs.Op) bool {
	if op.Path == "index/" { // the sync of its name, as indexFiles.Create spells the directory
		return false
	}
	ofManifest := strings.Contains(op.Path, "MANIFEST") || op.Kind == errorfs.OpFileSync
	return op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind != errorfs.OpFileClose && !ofManifest
}

func TestTheMachinesTroublesAreNeverDamage(t *testing.T) {
	sound := soundIndex(t)
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOMEM, syscall.EACCES, syscall.EPERM, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			for n := int32(1); ; n++ {
				files, calls := failingAt(sound, n, errno, pebbleSurvives)
				fatal := make(failures, 1)
				err := useIndex(files, fatal)
				if len(fatal) > 0 {
					err = errors.Join(err, <-fatal)
				}
				if errors.Is(err, ErrCorrupt) {
					t.Errorf("at call %d: %v", n, err)
				}
				if calls.Load() < n {
					return
				}
			}
		})
	}
}

func TestTheIndexWaitsForADescriptor(t *testing.T) {
	sound := soundIndex(t)
	takesDescriptor := func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpOpenDir || op.Kind == errorfs.OpList
	}
	for n := int32(1); ; n++ {
		files, calls := failingAt(sound, n, syscall.EMFILE, takesDescriptor)
		fatal := make(failures, 1)
		if err := useIndex(files, fatal); err != nil || len(fatal) > 0 {
			t.Errorf("at call %d: %v, with %d fatal errors", n, err, len(fatal))
		}
		if calls.Load() < n {
			return
		}
	}
}

// compactWith starts a compaction whose reads of the oldest table fail for as long as fails says so.
func compactWith(t *testing.T, errno syscall.Errno, fails func() bool) failures {
	var oldest atomic.Pointer[string]
	var armed atomic.Bool
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !strings.HasSuffix(op.Path, ".sst") {
			return nil
		}
		oldest.CompareAndSwap(nil, &op.Path)
		if op.Kind == errorfs.OpFileReadAt && op.Path == *oldest.Load() && armed.Load() && fails() {
			return &fs.PathError{Op: "read", Path: op.Path, Err: errno}
		}
		return nil
	}))
	fatal := make(failures, 1)
	index, err := OpenPebble(files, "index", 1<<28, slog.New(slog.DiscardHandler), fatal.report)
	must(t, err)
	t.Cleanup(func() {
		armed.Store(false)
		must(t, index.Close())
	})
	addTables(t, index, 2)
	armed.Store(true)
	addTables(t, index, 11)
	return fatal
}

func TestACompactionThatCannotSucceedIsFatal(t *testing.T) {
	for errno, damage := range map[syscall.Errno]bool{syscall.ENOENT: true, syscall.EIO: false, syscall.EACCES: false} {
		select {
		case err := <-compactWith(t, errno, func() bool { return true }):
			if !errors.Is(err, errno) || errors.Is(err, ErrCorrupt) != damage {
				t.Errorf("after %v the index reports %v", errno, err)
			}
		case <-time.After(time.Minute):
			t.Errorf("after %v the compaction is still being retried", errno)
		}
	}
}

func TestACompactionPausesAfterAShortage(t *testing.T) {
	var attempts atomic.Int64
	began := time.Now()
	fatal := compactWith(t, syscall.ENOMEM, func() bool { return attempts.Add(1) > 0 })
	for attempts.Load() < 8 {
		time.Sleep(time.Millisecond)
	}
	// A slow machine only makes this longer.
	if took := time.Since(began); took < 200*time.Millisecond || len(fatal) > 0 {
		t.Errorf("%d attempts took %v, with %d fatal errors", attempts.Load(), took, len(fatal))
	}
}

func TestAnIndexOfALaterFormatIsNotDamage(t *testing.T) {
	files := soundIndex(t)
	marker, err := files.Create("index/marker.format-version.000099.099", vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, marker.Close())
	if err := useIndex(files, nil); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("opening gives %v", err)
	}
}

func TestTheFirstFlushDeletesWhatACrashLeft(t *testing.T) {
	const leftover = "index/000900.sst"
	files := soundIndex(t)
	table, err := files.Create(leftover, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, table.Close())
	index, err := OpenPebble(files, "index", 1<<28, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	must(t, errors.Join(index.Flush(), index.Close()))
	if _, err := files.Stat(leftover); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the table is still there: %v", err)
	}
}
