package records

import (
	"bytes"
	"errors"
	"testing"

	"baton.example/baton/internal/store/disk"
)

// A store that failed with ErrCorrupt would be set aside.
func TestAStartThatCannotReadTheJournalIsNoProofOfDamage(t *testing.T) {
	r, want := started(t, 1), inlineEntry(key(1), ballot(1), 100)
	r.commit(want)
	r.kill()
	mend := r.mem.FailReadsOf(want.Record.Inline)
	if err := r.boot(); !errors.Is(err, disk.ErrIO) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("while the device fails, the start gives %v", err)
	}
	mend()
	r.must(r.boot())
	if got, err := r.Get(want.Key, true); err != nil || !bytes.Equal(got.Record.Inline, want.Record.Inline) {
		t.Fatalf("once it works, the file gives %v", err)
	}
}
