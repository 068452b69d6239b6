package prompt

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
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

// cramped takes so many bytes, and then returns an error.
type cramped struct {
	room int
	err  error
}

func (f *cramped) Write(p []byte) (int, error) {
	n := min(len(p), f.room)
	if f.room -= n; n < len(p) {
		return n, f.err
	}
	return n, nil
}

func TestCarriedLinesOutlastALogThatFails(t *testing.T) {
	for name, c := range map[string]struct {
		to   cramped
		want string
	}{
		"a broken pipe":       {cramped{0, syscall.EPIPE}, "one\ntwo\n"},
		"full within a line":  {cramped{5, syscall.ENOSPC}, "\none\ntwo\n"},
		"full between lines":  {cramped{4, syscall.ENOSPC}, "one\ntwo\n"},
		"full from the start": {cramped{0, syscall.ENOSPC}, "one\ntwo\n"},
	} {
		path := filepath.Join(t.TempDir(), "unwritten")
		if _, err := process(t, path, true, "one\n", "two\n"); err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			var ended atomic.Bool
			w := NewWriter(writerFunc(func(p []byte) (int, error) {
				if ended.Load() {
					return 0, io.ErrClosedPipe
				}
				return c.to.Write(p)
			}), func(int64) {})
			defer close(w.lines)
			keep, err := w.Carry(path)
			synctest.Wait()
			if _, gone := os.Stat(path); err != nil || gone != nil {
				t.Errorf("%s: while the process runs: %v, %v", name, err, gone)
			}
			if err := keep(); err != nil {
				t.Error(err)
			}
			ended.Store(true)
			time.Sleep(2 * fullPause)
		})
		if got, err := process(t, path, false); got != c.want || err != nil {
			t.Errorf("%s: the next process logged %q, and not %q: %v", name, got, c.want, err)
		}
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
