package disk

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAFailedSyncAfterANewManifestIsReportedBeforeAnyPanic(t *testing.T) {
	var armed, failing atomic.Bool
	files := errorfs.Wrap(soundIndex(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && op.Kind == errorfs.OpRemove && strings.Contains(op.Path, "marker.manifest") {
			failing.Store(true)
		} else if failing.Load() && op.Kind == errorfs.OpFileSync {
			return ErrIO
		}
		return nil
	}))
	outcome := make(chan error, 1)
	index, err := OpenPebble(files, "index", 8<<20, slog.New(slog.DiscardHandler), func(err error) {
		outcome <- err
		select {} // as a disk of pieces does
	})
	must(t, err)
	armed.Store(true)
	go func() { outcome <- index.Purge(func() bool { return true }) }()
	if err := <-outcome; err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("the failure is reported as %v", err)
	}
}
