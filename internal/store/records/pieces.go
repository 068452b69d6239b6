package records

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/seglog"
)

// errMoved means that the index has stopped pointing at a place since the caller looked. Looking again is bounded by
// compaction, which must rewrite a whole segment each time.
var errMoved = errors.New("the bytes have moved")

// piece is a run of file bytes in a segment: the inline body of a key's record, or a chunk from format 1.
type piece struct {
	key   record.Key
	chunk bool
	blob  record.BlobID
	index uint32
	place place
}

func (op *pieceOp) place(lane laneID, f *seglog.Frame) place {
	return place{lane, f.DataPos(), uint32(f.DataLen), op.Sum}
}

func (s *Store) submitPiece(lane laneID, op *pieceOp, data []byte) *Ticket {
	op.Sum = seglog.Sum(0, data)
	meta, err := op.MarshalMsg(nil)
	if err != nil {
		return finished(err)
	}
	frame := seglog.Frame{Meta: meta, Data: [][]byte{data}, DataLen: len(data), DataSum: op.Sum}
	return s.lanes[lane].submit(&write{frame: frame, piece: op, optional: len(data) > 0})
}

// applyPiece never brings back a body that has been dropped. A move may overtake a newer copy, which is
// harmless: the body of a version, like a chunk, has only ever one content.
func (t *txn) applyPiece(op *pieceOp, at place) {
	switch op.Kind {
	case stageChunk, moveChunk:
		if !t.pointChunk(piece{op.Key, true, op.Blob, op.Index, at}, op.Kind == stageChunk) {
			t.s.noteDrop()
		}
	case retagBlob:
	case moveBody:
		if old := t.entry(op.Key); old.Record.Version == op.Version && old.Record.LacksInline() && old.Record.Size == int64(at.Len) {
			t.setBody(op.Key, old, at)
		} else {
			t.s.noteDrop()
		}
	default:
		t.check(fmt.Errorf("%w: a frame of kind %d", ErrCorrupt, op.Kind))
	}
}

// readPiece reads and checks a piece. It discards a damaged one, so that it is missing from then on.
func (s *Store) readPiece(p piece) ([]byte, error) {
	data := make([]byte, p.place.Len)
	err := seglog.Damage(s.files.read(p.place.segment(), data, p.place.Pos.Offset()))
	if err == nil && seglog.Sum(0, data) != p.place.Sum {
		err = ErrCorrupt
	}
	if err == nil {
		return data, nil
	} else if !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	var damaged bool
	if err := s.update(func(t *txn) { damaged = t.discard(p) }); err != nil {
		return nil, err
	} else if !damaged {
		return nil, errMoved
	}
	err = fmt.Errorf("%s at offset %d: %w", p.place.segment().fileName(), p.place.Pos.Offset(), err)
	s.log.Error("discarded damaged bytes, to be fetched from a peer", "bucket", p.key.Bucket, "key", p.key.Name, "error", err)
	return nil, err
}

// discard drops a piece, and reports whether the index still pointed at it.
func (t *txn) discard(p piece) bool {
	if p.chunk {
		return t.discardChunk(p)
	}
	old := t.entry(p.key)
	if old.Body == p.place {
		t.setBody(p.key, old, place{})
	}
	return old.Body == p.place
}

// piecePage returns some of the pieces that the index points to: inline bodies, and then chunks.
// from is nil at the start, and then what the last call returned, which is nil at the end.
func (s *Store) piecePage(from []byte) (page []piece, next []byte, err error) {
	if len(from) > 0 && table(from[0]) == chunks {
		next, err = scanPage(s.index, from, chunks.end(), func(key []byte, at *place) {
			if at.Len > 0 {
				page = append(page, chunkAt(key, *at))
			}
		})
		return page, next, s.checked(err)
	}
	if len(from) == 0 {
		from = entries.start()
	}
	next, err = scanPage(s.index, from, entries.end(), func(key []byte, r *entryRow) {
		k, _ := parseKey(key)
		if r.Body.Len > 0 {
			page = append(page, piece{key: k, place: r.Body})
		}
	})
	if next == nil {
		next = chunks.start()
	}
	return page, next, s.checked(err)
}
