package prompt

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
)

// dying runs a process whose log takes a line for each element that to.open is given. That process never calls keep.
// It returns the path of the carried lines in a copy of the folder, as that is when run returns.
func dying(t *testing.T, path string, run func(w *Writer, to *gated)) string {
	left := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		to := &gated{open: make(chan struct{})}
		w := NewWriter(to, gapLine)
		defer close(w.lines)
		defer close(to.open)
		_, unread := w.Carry(path, noCipher{})
		run(w, to)
		if err := errors.Join(unread, os.CopyFS(left, os.DirFS(filepath.Dir(path)))); err != nil {
			t.Fatal(err)
		}
	})
	return filepath.Join(left, filepath.Base(path))
}

func logging(lines ...string) func(*Writer, *gated) {
	return func(w *Writer, _ *gated) {
		for _, l := range lines {
			_, _ = io.WriteString(w, l)
		}
	}
}

func expectCarried(t *testing.T, path, want string) {
	t.Helper()
	for _, want := range []string{want, ""} {
		if got, err := process(t, path, false); got != want || err != nil {
			t.Errorf("the next process logs %.100q, and not %.100q: %v", got, want, err)
		}
	}
}

func TestALineThatWaitsOutlastsTheDeathOfItsProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "unwritten")
	if _, err := process(t, path, true, "one\n"); err != nil {
		t.Fatal(err)
	}
	path = dying(t, path, logging("two\n", "three\n"))
	path = dying(t, path, logging())
	path = dying(t, path, logging("four\n"))
	expectCarried(t, path, "one\ntwo\nthree\nfour\n")
}

func TestNoLineIsRepeatedOnceTheLogHasCaughtUp(t *testing.T) {
	path := dying(t, filepath.Join(t.TempDir(), "unwritten"), func(w *Writer, to *gated) {
		_, _ = io.WriteString(w, "one\n")
		to.open <- struct{}{}
		synctest.Wait()
	})
	expectCarried(t, path, "")
}

func TestTheSpillOfALogThatNeverCatchesUpIsBounded(t *testing.T) {
	const lines = 1000
	numbered := func(i int) string { return fmt.Sprintf("%1000d\n", i) }
	path := dying(t, filepath.Join(t.TempDir(), "unwritten"), func(w *Writer, to *gated) {
		_, _ = io.WriteString(w, numbered(0))
		for i := range lines {
			_, _ = io.WriteString(w, numbered(i+1))
			to.open <- struct{}{}
		}
		synctest.Wait()
	})
	got, err := process(t, path, false)
	if err != nil || !strings.HasSuffix(got, numbered(lines)) || len(got) > 2*leastStale {
		t.Errorf("the next process logs %d bytes: %v", len(got), err)
	}
}

func TestATornBatchIsCounted(t *testing.T) {
	path := dying(t, filepath.Join(t.TempDir(), "unwritten"), logging("one\n"))
	if err := appendToFile(path+spillSuffix, []byte("\ndHdv")); err != nil {
		t.Fatal(err)
	}
	expectCarried(t, path, "one\ndropped 1\n")
}
