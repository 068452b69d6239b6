package prompt

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type gated struct {
	open chan struct{}
	got  bytes.Buffer
}

func (g *gated) Write(p []byte) (int, error) {
	<-g.open
	return g.got.Write(p)
}

func TestAStuckLogCostsOneWaitAndCountsTheLinesThatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to := &gated{open: make(chan struct{})}
		w, began := NewWriter(to, gapLine), time.Now()
		defer close(w.lines)
		var want bytes.Buffer
		for i := range mostWaiting + 1 {
			fmt.Fprintln(&want, i)
			if _, err := fmt.Fprintln(w, i); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := fmt.Fprintln(w, "one too many"); !errors.Is(err, ErrDropped) || time.Since(began) != patience {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		close(to.open)
		synctest.Wait()
		fmt.Fprintln(&want, "dropped", 1)
		fmt.Fprintln(&want, "there at once")
		fmt.Fprintln(w, "there at once")
		if to.got.String() != want.String() {
			t.Errorf("got %d bytes, and want %d", to.got.Len(), want.Len())
		}
	})
}

func TestAStuckLogKeepsABoundedNumberOfBytes(t *testing.T) {
	reader, stuck := io.Pipe()
	defer reader.Close()
	w, long := NewWriter(stuck, gapLine), make([]byte, mostWaitingBytes/4)
	for i := range 6 {
		if _, err := w.Write(long); errors.Is(err, ErrDropped) != (i >= 4) {
			t.Errorf("line %d: %v", i, err)
		}
		if w.Crowded() != (i >= 2) {
			t.Errorf("after line %d, crowded is %v", i, w.Crowded())
		}
	}
}

// failing takes one byte, and then nothing, while it has an error.
type failing struct {
	mu  sync.Mutex
	err error
	got bytes.Buffer
}

func (f *failing) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err != nil {
		n, _ := f.got.Write(p[:1-min(f.got.Len(), 1)])
		return n, f.err
	}
	return f.got.Write(p)
}

func TestAFailingLogLosesNoLineInSilence(t *testing.T) {
	for failure, want := range map[error]string{syscall.ENOSPC: "one\ntwo\nthree\n", syscall.EPIPE: "o\nthree\ndropped 2\n"} {
		synctest.Test(t, func(t *testing.T) {
			to := &failing{err: failure}
			w := NewWriter(to, gapLine)
			defer close(w.lines)
			fmt.Fprintln(w, "one")
			fmt.Fprintln(w, "two")
			time.Sleep(time.Minute)
			to.mu.Lock()
			to.err = nil
			to.mu.Unlock()
			fmt.Fprintln(w, "three")
			time.Sleep(time.Minute)
			synctest.Wait()
			if got := to.got.String(); got != want {
				t.Errorf("after %v: got %q, want %q", failure, got, want)
			}
		})
	}
}

func gapLine(lines int64) []byte { return fmt.Appendln(nil, "dropped", lines) }
