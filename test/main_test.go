package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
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
	m.Run()
	return nil
}

func build(path string, flags ...string) error {
	if out, err := exec.Command("go", slices.Concat([]string{"build", "-o", path}, flags, []string{"../cmd/baton"})...).CombinedOutput(); err != nil {
		return fmt.Errorf("building baton: %w\n%s", err, out)
	}
	return nil
}
