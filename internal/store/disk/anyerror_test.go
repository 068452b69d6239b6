package disk

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A panic in one of Pebble's goroutines would end the test's process, as it would a server's.
func TestNoErrorOfTheManifestPanicsBeforeItIsReported(t *testing.T) {
	step := int64(1)
	for failManifestAt(t, step) {
		step++
	}
	if step < 20 {
		t.Errorf("an index was opened and purged in only %d steps", step)
	}
}

// failManifestAt fails one step of an index's work on anything but its tables.
// It reports whether the work had that many steps.
func failManifestAt(t *testing.T, step int64) bool {
	var steps atomic.Int64
	files := errorfs.Wrap(soundIndex(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".sst") {
			return nil
		}
		if steps.Add(1) == step {
			return ErrIO
		}
		return nil
	}))
	outcome := make(chan error, 100)
	fatal := func(err error) {
		outcome <- err
		select {} // as if the process had ended
	}
	go func() {
		defer func() {
			if p := recover(); p != nil {
				t.Errorf("an error at step %d panics: %v", step, p)
				outcome <- nil
			}
		}()
		index, err := OpenPebble(files, "index", 8<<20, slog.New(slog.DiscardHandler), fatal)
		if err == nil {
			err = index.Purge(func() bool { return true })
			_ = index.Close()
		}
		outcome <- err
	}()
	t.Logf("step %d: %v", step, <-outcome)
	return steps.Load() >= step
}
