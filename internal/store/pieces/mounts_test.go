package pieces

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A file that is never written in place cannot be torn by a power cut.
func TestTheListOfMountsIsReplacedAndNotOverwritten(t *testing.T) {
	first := t.TempDir()
	open := func(paths ...string) {
		files, err := Dirs(paths...)[0].openFiles()
		if err != nil || files.Close() != nil {
			t.Fatal(err)
		}
	}
	second, path, link := t.TempDir(), filepath.Join(first, piecesDir, mountsName), filepath.Join(t.TempDir(), "link")
	open(first, second)
	before, err := os.ReadFile(path)
	if err := errors.Join(err, os.Link(path, link)); err != nil {
		t.Fatal(err)
	}
	open(first, second, t.TempDir())
	if after, err := os.ReadFile(link); err != nil || !bytes.Equal(before, after) {
		t.Errorf("the old list %s has become %s (%v)", before, after, err)
	}
	if got := readMounts(first); len(got) != 2 {
		t.Errorf("the new list is %v", got)
	}
}
