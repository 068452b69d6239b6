package linelog

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// disk takes so many more bytes.
type disk struct {
	sync.Mutex
	room int
	text bytes.Buffer
}

func (d *disk) Write(p []byte) (int, error) {
	d.Lock()
	defer d.Unlock()
	n := min(len(p), d.room)
	d.room -= n
	d.text.Write(p[:n])
	if n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func (*disk) Close() error { return nil }

func (d *disk) free() {
	d.Lock()
	defer d.Unlock()
	d.room = 1 << 30
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryLineIsWrittenWholeOrCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := &disk{room: 100}
		l, err := start(func() (io.WriteCloser, error) { return full, nil }, slog.New(slog.DiscardHandler))
		must(t, err)
		const added = 300
		for range added {
			l.Add(map[string]string{"key": strings.Repeat("x", mostWaiting/100)})
			time.Sleep(batchEvery)
		}
		full.free()
		must(t, l.Close())
		var written, lost int64
		for text := range bytes.Lines(full.text.Bytes()) {
			var gap Gap
			must(t, json.Unmarshal(text, &gap))
			lost += gap.Lost
			if gap.Lost == 0 {
				written++
			}
		}
		if written+lost != added || lost != l.Lost() || written > 102 {
			t.Errorf("of %d lines %d are written and %d lost; the count is %d", added, written, lost, l.Lost())
		}
	})
}

func TestCloseCountsWhatAStuckFileHasNotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := new(disk)
		l, err := start(func() (io.WriteCloser, error) { return full, nil }, slog.New(slog.DiscardHandler))
		must(t, err)
		l.Add(1)
		l.Add(2)
		if err := l.Close(); err == nil || !strings.Contains(err.Error(), " 2 lines") {
			t.Errorf("Close returns %v", err)
		}
		full.free()
		<-l.done
	})
}

func TestReopenTakesTheNewFileAndEndsItsTornLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "log")
		l, err := Open(path, slog.New(slog.DiscardHandler))
		must(t, err)
		l.Add("first\nline")
		time.Sleep(2 * batchEvery)
		must(t, os.Rename(path, path+".1"))
		must(t, os.WriteFile(path, []byte(`"to`), 0o600))
		l.Reopen()
		l.Add("second")
		must(t, l.Close())
		for file, want := range map[string]string{path + ".1": `"first\nline"` + "\n", path: "\"to\n\"second\"\n"} {
			if got, err := os.ReadFile(file); err != nil || string(got) != want {
				t.Errorf("%s holds %q, want %q: %v", file, got, want, err)
			}
		}
	})
}

type longLine struct{ Text string }

func (longLine) Abridged() any { return "abridged" }

func TestLongLinesPushOutNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stuck := new(disk)
		l, err := start(func() (io.WriteCloser, error) { return stuck, nil }, slog.New(slog.DiscardHandler))
		must(t, err)
		for range 20 {
			l.Add(longLine{strings.Repeat("x", mostWaiting/5)})
			l.Add("short")
		}
		stuck.free()
		must(t, l.Close())
		if n := bytes.Count(stuck.text.Bytes(), []byte("\n")); n != 40 || l.Lost() > 0 {
			t.Errorf("%d lines of 40 are written, and %d are lost", n, l.Lost())
		}
	})
}

func TestAFullBatchIsWrittenAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, err := start(func() (io.WriteCloser, error) { return &disk{room: 1 << 30}, nil }, slog.New(slog.DiscardHandler))
		must(t, err)
		for range 200 {
			l.Add(strings.Repeat("x", mostWaiting/100))
			synctest.Wait()
		}
		must(t, l.Close())
		if l.Lost() > 0 {
			t.Errorf("%d lines are lost", l.Lost())
		}
	})
}
