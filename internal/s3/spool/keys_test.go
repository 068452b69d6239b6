package spool

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
)

func TestAQueueIsEncryptedAndChangesItsKeyAfterAFailedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		q, text := s.Queue(), []byte("some planted text")
		write := func(succeeds bool) {
			if _, err := q.Write(text); (err == nil) != succeeds {
				t.Fatalf("a write gave %v", err)
			}
		}
		write(true)
		unlock := q.file.lock()
		write(false)
		unlock()
		write(true)
		raw := make([]byte, 2*len(text))
		if _, err := q.file.ReadAt(raw, 0); err != nil || bytes.Contains(raw, text) {
			t.Fatalf("the file has %q: %v", raw, err)
		}
		q.keys[0].stream.XOR(raw, raw, 0)
		if n := bytes.Count(raw, text); n != 1 {
			t.Errorf("the first key opens %d writes", n)
		}
		if got, err := io.ReadAll(&q); err != nil || !bytes.Equal(got, bytes.Repeat(text, 2)) {
			t.Errorf("read %q: %v", got, err)
		}
	})
}
