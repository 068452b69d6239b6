package prompt

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
)

// process logs some lines and ends. A stuck one writes nothing.
func process(t *testing.T, path string, stuck bool, lines ...string) (logged string, err error) {
	synctest.Test(t, func(t *testing.T) {
		to := &gated{open: make(chan struct{})}
		w := NewWriter(to, func(lines int64) { fmt.Fprintln(to, "dropped", lines) })
		defer close(w.lines)
		if stuck {
			defer close(to.open)
		} else {
			close(to.open)
		}
		keep, unread := w.Carry(path)
		if unread != nil {
			t.Fatal(unread)
		}
		synctest.Wait()
		for _, l := range lines {
			_, _ = io.WriteString(w, l)
		}
		err = keep()
		synctest.Wait()
		logged = to.got.String()
	})
	return logged, err
}

func TestLinesThatWaitOutlastTheirProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "unwritten")
	for i, run := range []struct {
		stuck bool
		lines []string
		want  string
	}{
		{true, []string{"one\n", "two\n", strings.Repeat("x", mostWaitingBytes) + "\n"}, ""},
		{true, []string{"three\n"}, ""},
		{false, []string{"four\n"}, "one\ntwo\nthree\ndropped 1\nfour\n"},
		{false, []string{"five\n"}, "five\n"},
	} {
		if got, err := process(t, path, run.stuck, run.lines...); got != run.want || err != nil {
			t.Errorf("process %d logged %.100q, and not %q: %v", i, got, run.want, err)
		}
		if _, err := os.Stat(path); (err == nil) != run.stuck {
			t.Errorf("the file after process %d: %v", i, err)
		}
	}
}

func TestLinesThatCannotBeKeptAreCounted(t *testing.T) {
	_, err := process(t, filepath.Join(t.TempDir(), "missing", "unwritten"), true, "one\n", "two\n")
	if err == nil || !strings.Contains(err.Error(), "2 of its lines are lost") {
		t.Error(err)
	}
}
