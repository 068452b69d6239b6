package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/proto/format"
)

func openAndClose(t *testing.T, dir string) error {
	index, err := OpenPebble(vfs.Default, dir, 1<<28, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	if err != nil {
		return err
	}
	return index.Close()
}

// expectRefusal wants open to fail with an error that names a format and is not damage, and to leave the same files.
// Pebble adds files whenever it opens a directory.
func expectRefusal(t *testing.T, dir, name string, open func() error) {
	t.Helper()
	list := func() []string {
		names, err := vfs.Default.List(dir)
		if err != nil {
			t.Fatal(err)
		}
		return slices.Sorted(slices.Values(names))
	}
	before := list()
	if err := open(); err == nil || !strings.Contains(err.Error(), name) || errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v, and not a refusal that says %q", err, name)
	}
	if after := list(); !slices.Equal(before, after) {
		t.Errorf("the files were %v, and are %v", before, after)
	}
}

func TestAnIndexOfANewerProgramIsRefusedUntouched(t *testing.T) {
	dir := t.TempDir()
	stamp := filepath.Join(dir, fmt.Sprintf(stampName, format.Newest+1))
	if err := errors.Join(openAndClose(t, dir), openAndClose(t, dir), os.WriteFile(stamp, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	expectRefusal(t, dir, fmt.Sprint("has format ", format.Newest+1), func() error { return openAndClose(t, dir) })
}

// The program of format 1 gives the directory straight to Pebble.
func TestTheProgramOfFormat1RefusesAStampedIndexUntouched(t *testing.T) {
	dir := t.TempDir()
	if err := openAndClose(t, dir); err != nil {
		t.Fatal(err)
	}
	expectRefusal(t, dir, fmt.Sprint("speaks-format-", format.Newest), func() error {
		db, err := pebble.Open(dir, &pebble.Options{})
		if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) {
			return ErrCorrupt // and it would set the store aside
		}
		if err != nil {
			return err
		}
		return db.Close()
	})
}
