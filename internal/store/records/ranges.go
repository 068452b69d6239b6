package records

import (
	"errors"
	"fmt"
	"sync"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/seglog"
)

// skipBuffers lends the buffers through which the rest of a chunk passes when only a range of it is wanted.
type skipBuffers struct{ free sync.Pool }

type skipBuffer [64 << 10]byte

func (b *skipBuffers) get() *skipBuffer {
	if buffer, ok := b.free.Get().(*skipBuffer); ok {
		return buffer
	}
	return new(skipBuffer)
}

// ReadRange is ReadChunk for the bytes [from, to). It checks the whole chunk, but allocates only the range.
func (s *Store) ReadRange(k record.Key, id record.BlobID, index, from, to uint32) ([]byte, record.WindowNum, error) {
	for {
		p, tag, err := s.findChunk(k, id, index)
		if err != nil {
			return nil, 0, err
		}
		if from > to || to > p.place.Len {
			return nil, 0, fmt.Errorf("bytes %d to %d lie outside a chunk of %d", from, to, p.place.Len)
		}
		if data, err := s.readPart(p, from, to); !errors.Is(err, errMoved) {
			return data, tag, err
		}
	}
}

// readChecked fills data from an offset within a place, and compares the checksum of all the place.
func (s *Store) readChecked(at place, from uint32, data []byte) error {
	sum, err := s.sumOver(0, at, 0, from)
	if err != nil {
		return err
	}
	if err := s.files.read(at.segment(), data, at.Pos.Offset()+int64(from)); err != nil {
		return err
	}
	sum, err = s.sumOver(seglog.Sum(sum, data), at, from+uint32(len(data)), at.Len)
	if err == nil && sum != at.Sum {
		return ErrCorrupt
	}
	return err
}

// sumOver extends a checksum over the bytes [from, to) of a place.
func (s *Store) sumOver(sum uint32, at place, from, to uint32) (uint32, error) {
	if from == to {
		return sum, nil
	}
	buffer := s.skipped.get()
	defer s.skipped.free.Put(buffer)
	for from < to {
		part := buffer[:min(uint32(len(buffer)), to-from)]
		if err := s.files.read(at.segment(), part, at.Pos.Offset()+int64(from)); err != nil {
			return 0, err
		}
		sum, from = seglog.Sum(sum, part), from+uint32(len(part))
	}
	return sum, nil
}
