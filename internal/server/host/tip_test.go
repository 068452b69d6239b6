package host

import (
	"log/slog"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestATipIsKnownOnlyOnceItsProcessHasEnded(t *testing.T) {
	folder, log := t.TempDir(), slog.New(slog.DiscardHandler)
	expect := func(what, folder, dir string, want record.Position) {
		t.Helper()
		tip := openTipIn(folder, dir, log)
		if tip.Last() != want {
			t.Errorf("%s: the tip is %v, want %v", what, tip.Last(), want)
		}
		if err := tip.Close(); err != nil {
			t.Error(err)
		}
	}
	first, furthest := openTipIn(folder, "a", log), record.Position{Run: 7, Seq: 20}
	first.Note(furthest)
	first.Note(record.Position{Run: 7, Seq: 10})
	expect("while its process runs", folder, "a", record.Position{})
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	expect("afterwards", folder, "a", furthest)
	expect("after a start that noted nothing", folder, "a", furthest)
	expect("for a copy of the directory", folder, "b", record.Position{})
	expect("with nowhere to keep it", filepath.Join(folder, "missing"), "a", record.Position{})
}
