package disk

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble never returns a flush's error. It tries again at once, for ever.
func TestAFlushThatCannotSucceedIsFatal(t *testing.T) {
	for errno, wantFatal := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EROFS: true, syscall.ENOSPC: false, syscall.EMFILE: false} {
		var failures atomic.Int32
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && failures.Add(1) <= 3 {
				return errno
			}
			return nil
		}))
		var fatal atomic.Bool
		index, err := OpenPebble(files, "index", 1<<28, slog.New(slog.DiscardHandler), func(err error) { fatal.Store(errors.Is(err, errno)) })
		must(t, err)
		txn, err := index.Begin()
		must(t, err)
		txn.Set([]byte("key"), []byte("value"))
		must(t, errors.Join(txn.Commit(), index.Flush(), index.Close()))
		if fatal.Load() != wantFatal {
			t.Errorf("after %v, fatal is %v", errno, fatal.Load())
		}
	}
}
