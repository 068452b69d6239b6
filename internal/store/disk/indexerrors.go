package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"
)

// classify marks as ErrCorrupt those errors of Pebble's that mean damage.
//
// Pebble marks only some of them itself: a table of the wrong size, or a bad options file, gives a plain error. So the
// rule goes by who raised the error. If the system did not, it is about what the files hold. If the system did, it is
// damage only if a file is gone. A read that the device fails says nothing of the bytes, but see sectors.go.
func classify(err error) error {
	if err == nil {
		return nil
	}
	errno, bySystem := errors.AsType[syscall.Errno](err)
	if bySystem && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// isShortage reports whether a failure may pass by itself.
func isShortage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno.Temporary() || errno == syscall.ENOSPC || errno == syscall.EDQUOT || errno == syscall.ENOMEM
}

// onBackgroundError handles a failed flush or compaction. No call returns its error: left alone, Pebble would try again
// at once and for ever, while writes pile up and stall.
func onBackgroundError(log *slog.Logger, fatal func(error)) func(error) {
	return func(err error) {
		if isShortage(err) {
			log.Warn("the index's background work is held up", "error", err)
		} else {
			fatal(fmt.Errorf("flushing or compacting the index: %w", classify(err)))
		}
		time.Sleep(shortagePause)
	}
}
