package records

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// Stage queues a chunk, and raises its blob's tag to at least tag. data must not change afterwards.
func (s *Store) Stage(k record.Key, id record.BlobID, index uint32, tag record.WindowNum, data []byte) *Ticket {
	if len(data) == 0 || len(data) > record.ChunkSize {
		return finished(fmt.Errorf("a chunk has 1 to %d bytes, not %d", record.ChunkSize, len(data)))
	}
	if s.Full() {
		return finished(ErrFull)
	}
	return s.submitPiece(blobLane, &pieceOp{Kind: stageChunk, Key: k, Blob: id, Index: index, Tag: tag}, data)
}

// Retag durably raises the tag of a blob, if the store has any of it. Otherwise the ticket is Refused.
func (s *Store) Retag(k record.Key, id record.BlobID, tag record.WindowNum) *Ticket {
	return s.submitPiece(blobLane, &pieceOp{Kind: retagBlob, Key: k, Blob: id, Tag: tag}, nil)
}

// ReadChunk returns a chunk, checked against its checksum, and its blob's tag.
// A corrupt chunk is discarded, so that it is missing and wanted from then on.
func (s *Store) ReadChunk(k record.Key, id record.BlobID, index uint32) ([]byte, record.WindowNum, error) {
	for {
		p, tag, err := s.findChunk(k, id, index)
		if err != nil {
			return nil, 0, err
		}
		if data, err := s.readPiece(p); !errors.Is(err, errMoved) {
			return data, tag, err
		}
	}
}

// findChunk returns where a chunk is, and its blob's tag.
func (s *Store) findChunk(k record.Key, id record.BlobID, index uint32) (piece, record.WindowNum, error) {
	p, b := piece{key: k, chunk: true, blob: id, index: index}, blobRow{}
	found, err := s.get(chunkKey(k, id, index), &p.place)
	if found && err == nil {
		found, err = s.get(blobs.blob(k, id), &b)
	}
	if err == nil && !found {
		err = ErrAbsent
	}
	return p, b.Tag, err
}

// blob returns a blob's row, which is zero if the store has none of it.
func (t *txn) blob(k record.Key, id record.BlobID) blobRow {
	var b blobRow
	t.get(blobs.blob(k, id), &b)
	return b
}

// setBlob is the only writer of blob rows. A blob with no chunks has none.
func (t *txn) setBlob(k record.Key, id record.BlobID, old, next blobRow) {
	if old == next {
		return
	}
	if next.Chunks > 0 {
		t.put(blobs.blob(k, id), &next)
	} else {
		t.delete(blobs.blob(k, id))
	}
	if next.Chunks > 0 && next.Loose {
		t.put(loose.blob(k, id), &next)
	} else if old.Loose {
		t.delete(loose.blob(k, id))
	}
}

// stage points at the new copy even if there is an old one, which may have rotted.
func (t *txn) stage(op *pieceOp, at place) {
	k, id := op.Key, op.Blob
	// This comes first, since it turns the blobs of a range-deleted record loose.
	r := &t.entry(k).Record
	named := slices.IndexFunc(r.OldBlobs, func(b record.Blob) bool { return b.ID == id })

	old := t.blob(k, id)
	next := old
	if old.Chunks == 0 && named < 0 {
		next.Loose, next.Since = true, t.s.state.Head
	}
	var was place
	if old.Chunks == 0 || !t.get(chunkKey(k, id, op.Index), &was) {
		next.Chunks++
	}
	next.Tag = max(old.Tag, op.Tag)
	t.setBlob(k, id, old, next)
	t.setChunk(k, chunkKey(k, id, op.Index), was, at)
	if named >= 0 && next.Chunks >= r.OldBlobs[named].Chunks() && t.hasBlobs(k, r) {
		t.setMissing(k, false, 0)
	}
}

func (t *txn) retag(op *pieceOp) (found bool) {
	old := t.blob(op.Key, op.Blob)
	if old.Chunks > 0 {
		next := old
		next.Tag = max(old.Tag, op.Tag)
		t.setBlob(op.Key, op.Blob, old, next)
	}
	return old.Chunks > 0
}

func (t *txn) setChunk(k record.Key, rowKey []byte, old, next place) {
	if next.Len > 0 {
		t.put(rowKey, &next)
	} else {
		t.delete(rowKey)
	}
	t.repoint(k, old, next)
}

// loseChunk discards a chunk that the store has.
func (t *txn) loseChunk(p piece) {
	t.entry(p.key) // turns the blobs of a range-deleted record loose
	old := t.blob(p.key, p.blob)
	next := old
	next.Chunks--
	t.setBlob(p.key, p.blob, old, next)
	t.setChunk(p.key, chunkKey(p.key, p.blob, p.index), p.place, place{})
	if !old.Loose {
		t.setMissing(p.key, true, t.s.state.Head)
	}
}
