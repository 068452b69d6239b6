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
	// The last queue shares a file with the first, and keeps it from shrinking.
	queues := slices.Repeat([]Queue{s.Queue()}, fileCount+1)
	for i := range queues {
		if _, err := queues[i].Write([]byte{'q', byte('a' + i)}); err != nil {
			t.Fatal(err)
		}
	}
	shared := queues[0].file
	queues[0].Reset()
	raw, err := io.ReadAll(shared)
	if err != nil || bytes.Contains(raw, []byte("qa")) || !bytes.Contains(raw, []byte{'q', 'a' + fileCount}) {
		t.Errorf("the file holds %q (error: %v)", bytes.ReplaceAll(raw, []byte{0}, nil), err)
	}
}
