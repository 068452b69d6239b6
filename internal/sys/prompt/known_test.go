package prompt

import (
	"errors"
	"io"
	"path/filepath"
	"testing"
	"testing/synctest"

	"baton.example/baton/internal/check/known"
)

// A process that dies never calls keep.
func TestALineThatWaitsOutlastsTheDeathOfItsProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "unwritten")
	synctest.Test(t, func(t *testing.T) {
		to := &gated{open: make(chan struct{})}
		w := NewWriter(to, gapLine)
		defer close(w.lines)
		defer close(to.open)
		_, unread := w.Carry(path, noCipher{})
		_, refusal := io.WriteString(w, "deleted\n")
		if err := errors.Join(unread, refusal); err != nil {
			t.Fatal(err)
		}
	})
	var broken error
	switch got, err := process(t, path, false); {
	case err != nil:
		t.Fatal(err)
	case got == "":
		broken = errors.New("the next process logs neither the line nor a count")
	}
	known.Bug(t, broken)
}
