package prompt

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// process logs some lines and ends. A stuck one writes nothing.
func process(t *testing.T, path string, stuck bool, lines ...string) (logged string, err error) {
	synctest.Test(t, func(t *testing.T) {
		to := &gated{open: make(chan struct{})}
		w := NewWriter(to, gapLine)
		defer close(w.lines)
		if stuck {
			defer close(to.open)
		} else {
			close(to.open)
		}
		keep, unread := w.Carry(path, noCipher{})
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

// cramped takes so many bytes, and then fails.
type cramped struct {
	mu   sync.Mutex
	room int
	err  error
	got  []byte
}

func (c *cramped) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := min(len(p), c.room)
	c.room, c.got = c.room-n, append(c.got, p[:n]...)
	if n < len(p) {
		return n, c.err
	}
	return n, nil
}

// crampedProcess starts and ends with a log that fails, and returns what that has taken.
func crampedProcess(t *testing.T, path string, to *cramped) string {
	synctest.Test(t, func(t *testing.T) {
		w := NewWriter(to, gapLine)
		defer close(w.lines)
		keep, err := w.Carry(path, noCipher{})
		synctest.Wait()
		if _, gone := os.Stat(path); err != nil || gone != nil {
			t.Errorf("the file while the process runs: %v, %v", err, gone)
		}
		if err := keep(); err != nil {
			t.Error(err)
		}
		to.mu.Lock()
		to.err = io.ErrClosedPipe
		to.mu.Unlock()
		time.Sleep(2 * fullPause)
	})
	return string(to.got)
}

// afterAFailingLog leaves two lines to a process whose log fails, and returns what it and the next one log.
func afterAFailingLog(t *testing.T, to *cramped) string {
	path := filepath.Join(t.TempDir(), "unwritten")
	if _, err := process(t, path, true, "one\n", "two\n"); err != nil {
		t.Fatal(err)
	}
	first := crampedProcess(t, path, to)
	second, err := process(t, path, false)
	if err != nil {
		t.Fatal(err)
	}
	return first + second
}

func TestCarriedLinesOutlastALogThatFails(t *testing.T) {
	if got := afterAFailingLog(t, &cramped{err: syscall.EPIPE}); got != "one\ntwo\n" {
		t.Errorf("the processes logged %q", got)
	}
}

func TestALineThatAFullDiskHasTornIsEndedBeforeTheNext(t *testing.T) {
	if got := afterAFailingLog(t, &cramped{room: 2, err: syscall.ENOSPC}); got != "on\none\ntwo\n" {
		t.Errorf("the processes logged %q", got)
	}
}

func TestATornLineIsEndedBeforeTheLinesThatPrecedeTheCarriedOnes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "unwritten")
	if _, err := process(t, path, true, "one\n"); err != nil {
		t.Fatal(err)
	}
	log := crampedProcess(t, path, &cramped{room: 2, err: syscall.ENOSPC})
	log += crampedProcess(t, path, &cramped{err: syscall.ENOSPC}) // this one cannot end it
	synctest.Test(t, func(t *testing.T) {
		to := &cramped{room: 100}
		w := NewWriter(to, gapLine)
		defer close(w.lines)
		w.EndTornLine(path)
		_, _ = io.WriteString(w, "first\n")
		if _, err := w.Carry(path, noCipher{}); err != nil {
			t.Error(err)
		}
		synctest.Wait()
		log += string(to.got)
	})
	if log != "on\nfirst\none\n" {
		t.Errorf("the processes logged %q", log)
	}
}

func TestACountOfLostLinesOutlastsALogThatFails(t *testing.T) {
	path := filepath.Join(t.TempDir(), "unwritten")
	if _, err := process(t, path, false, strings.Repeat("x", mostWaitingBytes)+"\n"); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		w := NewWriter(&cramped{err: syscall.EPIPE}, gapLine)
		defer close(w.lines)
		keep, err := w.Carry(path, noCipher{})
		synctest.Wait()
		if err := errors.Join(err, keep()); err != nil {
			t.Error(err)
		}
	})
	if got, err := process(t, path, false); err != nil || got != "dropped 1\n" {
		t.Errorf("the last process logged %q: %v", got, err)
	}
}

type noCipher struct{}

func (noCipher) Seal(plain []byte) []byte           { return plain }
func (noCipher) Open(stored []byte) ([]byte, error) { return stored, nil }
