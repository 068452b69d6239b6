package spool

import (
	"bytes"
	"io"
	"slices"
	"testing"
)

func TestASlotThatIsGivenBackIsErased(t *testing.T) {
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const size = 32
	// The last queue shares a file with the first, and keeps it from shrinking.
	queues := slices.Repeat([]Queue{s.Queue()}, fileCount+1)
	for i := range queues {
		if _, err := queues[i].Write(make([]byte, size)); err != nil {
			t.Fatal(err)
		}
	}
	shared := queues[0].file
	before := make([]byte, slotBytes+size)
	if _, err := shared.ReadAt(before, 0); err != nil {
		t.Fatal(err)
	}
	queues[0].Reset()
	raw, err := io.ReadAll(shared)
	if err != nil || bytes.Contains(raw, before[:size]) || !bytes.Contains(raw, before[slotBytes:]) {
		t.Errorf("the file holds %q (error: %v)", bytes.ReplaceAll(raw, []byte{0}, nil), err)
	}
}
