package records

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestARangeCostsOnlyItsBytesButIsCheckedWithItsChunk(t *testing.T) {
	dir, chunk, id := t.TempDir(), content(record.ChunkSize, 1, 2), record.BlobID{1}
	s, err := openReal(dir, Tuning{RowCache: 1 << 16})
	must(t, err)
	defer s.Close()
	must(t, s.Stage(key(1), id, 0, 1, chunk).Wait())

	const reads, size = 256, 4 << 10
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for from := uint32(0); from < reads*size; from += size {
		got, _, err := s.ReadRange(key(1), id, 0, from, from+size)
		must(t, err)
		if !bytes.Equal(got, chunk[from:from+size]) {
			t.Fatalf("the bytes from %d are wrong", from)
		}
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / reads; each > record.ChunkSize/8 {
		t.Errorf("a range of %d bytes allocated %d", size, each)
	}
	if _, _, err := s.ReadRange(key(1), id, 0, 1, record.ChunkSize+1); err == nil {
		t.Error("a range past the end was read")
	}

	p, _, err := s.findChunk(key(1), id, 0)
	must(t, err)
	segment, err := os.OpenFile(filepath.Join(dir, storeDir, p.place.segment().fileName()), os.O_WRONLY, 0)
	must(t, err)
	_, err = segment.WriteAt([]byte{^chunk[size]}, p.place.Pos.Offset()+size)
	must(t, errors.Join(err, segment.Close()))
	if _, _, err := s.ReadRange(key(1), id, 0, 0, size); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a range of a damaged chunk gave %v", err)
	}
}
