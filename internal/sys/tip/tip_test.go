package tip

import (
	"log/slog"
	"path/filepath"
	"testing"
)

func TestATipIsKnownOnlyOnceItsProcessHasEnded(t *testing.T) {
	folder, log := t.TempDir(), slog.New(slog.DiscardHandler)
	expect := func(what, folder, dir string, want Mark) {
		t.Helper()
		f := openIn(folder, dir, log)
		if f.Last() != want {
			t.Errorf("%s: the tip is %v, want %v", what, f.Last(), want)
		}
		if err := f.Close(); err != nil {
			t.Error(err)
		}
	}
	first, last := openIn(folder, "a", log), Mark{Run: 7, Step: 20}
	first.Set(Mark{Run: 7, Step: 10})
	first.Set(last)
	expect("while its process runs", folder, "a", Mark{})
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	expect("afterwards", folder, "a", last)
	expect("after a start that set nothing", folder, "a", last)
	expect("for a copy of the directory", folder, "b", Mark{})
	expect("with nowhere to keep it", filepath.Join(folder, "missing"), "a", Mark{})
}
