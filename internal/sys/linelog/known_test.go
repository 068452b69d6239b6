package linelog

import (
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"baton.example/baton/internal/check/known"
)

// A process that dies leaves only what its file has taken.
func TestALineThatWaitsForItsBatchIsWrittenOrCounted(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		file := &disk{room: 100}
		l, err := start(func() (io.WriteCloser, error) { return file, nil }, slog.New(slog.DiscardHandler))
		must(t, err)
		l.Add("answered")
		synctest.Wait()
		if file.text.Len() == 0 {
			broken = errors.New("the file has no trace of the line")
		}
		must(t, l.Close())
	})
	known.Bug(t, broken)
}
