package blocking

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func TestErrorsAreTheKernels(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	for fd, want := range map[int]error{-1: syscall.EBADF, int(w.Fd()): syscall.EINVAL} {
		if err := Fdatasync(fd); !errors.Is(err, want) {
			t.Errorf("got %v, expected %v", err, want)
		}
	}
}

// The collector scans and shrinks the stacks of goroutines that are in the call.
func TestSyncsBesideTheCollector(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			for range 20 {
				_, err := f.WriteString("more")
				if err := errors.Join(err, Fdatasync(int(f.Fd()))); err != nil {
					t.Error(err)
				}
				runtime.GC()
			}
		})
	}
	all.Wait()
}
