package blocking

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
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

const showSlack = "show-slack"

func init() { //nolint:gochecknoinits // only an init function is sure to run on the main thread
	if len(os.Args) > 1 && os.Args[1] == showSlack {
		SlowMonitor()
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		fmt.Print(os.Getpid(), slack, os.Args[2:], os.Getenv(secondRun))
		os.Exit(0)
	}
}

func TestTheProgramBeginsAgainWithTheMonitorsSlack(t *testing.T) {
	child := exec.Command(os.Args[0], showSlack, "an argument")
	got, err := child.Output()
	if err != nil {
		t.Fatal(err)
	}
	if want := fmt.Sprint(child.Process.Pid, int(monitorSlack), child.Args[2:], "1"); string(got) != want {
		t.Errorf("got %q, expected %q", got, want)
	}
}

func TestReadsAgreeWithPackageOS(t *testing.T) {
	const size = 1<<20 + 100
	content := make([]byte, size)
	_, _ = rand.Read(content)
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.Write(content); errors.Join(err, f.Sync()) != nil {
		t.Fatal("the file cannot be written")
	}
	fd := int(f.Fd())
	for _, read := range []func(int, []byte, int64) (int, error){ReadAt, ReadDirectAt} {
		for _, cached := range []int64{0, size / 2, size} {
			for _, offset := range []int64{0, 100, 101, size, size + 1} {
				if err := unix.Fadvise(fd, cached, 0, unix.FADV_DONTNEED); err != nil {
					t.Fatal(err)
				}
				got, want := make([]byte, 1<<20), make([]byte, 1<<20)
				n, err := read(fd, got, offset)
				wantN, wantErr := f.ReadAt(want, offset)
				if !bytes.Equal(got[:n], want[:wantN]) || !errors.Is(err, wantErr) {
					t.Errorf("from %d with %d cached: %d bytes, %v; expected %d, %v", offset, cached, n, err, wantN, wantErr)
				}
			}
		}
		if n, err := read(-1, content, 0); n != 0 || errors.Is(err, io.EOF) || !errors.Is(err, syscall.EBADF) {
			t.Errorf("no file gave %d bytes, %v", n, err)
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
