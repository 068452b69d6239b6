package spool

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
)

// In fake time, a busy disk does not pass for a hung one.
func TestAQueueGivesOutNoDamagedByte(t *testing.T) { synctest.Test(t, aQueueGivesOutNoDamagedByte) }

func aQueueGivesOutNoDamagedByte(t *testing.T) {
	written := make([]byte, slotBytes+3*blockBytes+77)
	_, _ = rand.NewChaCha8([32]byte{}).Read(written)
	damages := map[string]func(f *file, at int64) error{
		"a flipped bit": func(f *file, at int64) error {
			stored := make([]byte, 1) // it is encrypted, so any other byte might happen to equal it
			_, err := f.ReadAt(stored, at)
			return errors.Join(err, f.write([]byte{stored[0] ^ 4}, at))
		},
		"a cut": func(f *file, at int64) error { return f.Truncate(at) },
	}
	for name, damage := range damages {
		for _, at := range []int64{0, blockBytes - 1, slotBytes, int64(len(written)) - 1} {
			for _, step := range []int{1000, blockBytes, 5*blockBytes + 1} {
				s, err := Open(t.TempDir())
				if err != nil {
					t.Fatal(err)
				}
				q := s.Queue()
				for part := range slices.Chunk(written, 30_001) {
					if _, err := q.Write(part); err != nil {
						t.Fatal(err)
					}
				}
				if err := damage(q.file, at); err != nil {
					t.Fatal(err)
				}
				var read bytes.Buffer
				_, err = io.CopyBuffer(struct{ io.Writer }{&read}, &q, make([]byte, step))
				if !errors.Is(err, ErrDamaged) || errors.Is(err, io.EOF) || !bytes.HasPrefix(written, read.Bytes()) {
					t.Errorf("%s at %d, read %d at a time: got %d bytes and %v", name, at, step, read.Len(), err)
				}
				if err := s.Close(); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}
