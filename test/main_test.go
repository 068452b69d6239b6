package test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/store/disk"
)

// binary is the program under test. TestMain builds it.
var binary string

func TestMain(m *testing.M) {
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	dir, err := os.MkdirTemp("", "baton-test-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	binary = filepath.Join(dir, "baton")
	if err := build(binary); err != nil {
		return err
	}
	// The cache of files must not hide lost bytes from a test that reads everything back.
	if err := os.Setenv("BATON_CACHE", "0"); err != nil {
		return err
	}
	// The room decides which tests run next, so all of them must reach its queue.
	if err := flag.Set("test.parallel", "10000"); err != nil {
		return err
	}
	if err := growDescriptorTable(); err != nil {
		return err
	}
	m.Run()
	return nil
}

// growDescriptorTable does at once what the kernel would do in the middle of the tests. Each time that it doubles the
// table, every new connection waits for an RCU grace period, which can take seconds on a crowded machine.
func growDescriptorTable() error {
	last, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC, min(disk.Descriptors(), 1<<16)-1)
	if err != nil {
		return err
	}
	return unix.Close(last)
}

// variants has, for each list of flags, a function that builds the program once and returns its path.
var variants sync.Map

// variant returns the program as it is built with some flags. All tests share the file.
func variant(t *testing.T, flags ...string) string {
	t.Helper()
	once, _ := variants.LoadOrStore(fmt.Sprintf("%q", flags), sync.OnceValues(func() (string, error) {
		dir, err := os.MkdirTemp(filepath.Dir(binary), "variant")
		if err != nil {
			return "", err
		}
		path := filepath.Join(dir, "baton")
		return path, build(path, flags...)
	}))
	path, err := once.(func() (string, error))()
	must(t, err)
	return path
}

func build(path string, flags ...string) error {
	if out, err := exec.Command("go", slices.Concat([]string{"build", "-o", path}, flags, []string{"../cmd/baton"})...).CombinedOutput(); err != nil {
		return fmt.Errorf("building baton: %w\n%s", err, out)
	}
	return nil
}
