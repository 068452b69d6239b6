package store

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/record"
	"baton.example/baton/internal/store/seglog"
)

// errMoved means that the index has stopped pointing at a place since the caller looked. Looking again is bounded by
// compaction, which must rewrite a whole segment each time.
var errMoved = errors.New("the bytes have moved")

// piece is a run of file bytes in a segment: a chunk, or the inline body of a key's record.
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

// applyPiece never brings back what has been dropped, except by staging. A move may overtake a newer copy, which is
// harmless: a chunk of a blob, like the body of a version, has only ever one content.
func (t *txn) applyPiece(op *pieceOp, at place) (refused bool) {
	switch op.Kind {
	case stageChunk:
		t.stage(op, at)
	case retagBlob:
		return !t.retag(op)
	case moveChunk:
		var old place
		if key := chunkKey(op.Key, op.Blob, op.Index); t.get(key, &old) {
			t.setChunk(op.Key, key, old, at)
		}
	case moveBody:
		if old := t.entry(op.Key); old.Record.Version == op.Version && old.Record.LacksInline() && old.Record.Size == int64(at.Len) {
			t.setBody(op.Key, old, at)
		}
	default:
		t.check(fmt.Errorf("%w: a frame of kind %d", ErrCorrupt, op.Kind))
	}
	return false
}

// readPiece reads and checks a piece. It discards a damaged one, so that it is wanted.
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
	if !p.chunk {
		old := t.entry(p.key)
		if old.Body == p.place {
			t.setBody(p.key, old, place{})
		}
		return old.Body == p.place
	}
	var at place
	if t.get(chunkKey(p.key, p.blob, p.index), &at) && at == p.place {
		t.loseChunk(p)
	}
	return at == p.place
}

// walkPieces passes every piece that the index points to to visit, which may block, until that returns false.
func (s *Store) walkPieces(visit func(piece) bool) error {
	more, err := walkTable(s, chunks, visit, func(key []byte, at *place) piece {
		k, id, index := parseChunkKey(key)
		return piece{k, true, id, index, *at}
	})
	if more && err == nil {
		_, err = walkTable(s, entries, visit, func(key []byte, r *entryRow) piece {
			k, _ := parseKey(key)
			return piece{key: k, place: r.Body}
		})
	}
	return err
}

func walkTable[R any, P row[R]](s *Store, t table, visit func(piece) bool, parse func([]byte, *R) piece) (more bool, err error) {
	for from := t.start(); from != nil; {
		var page []piece
		if from, err = scanPage[R, P](s.index, from, t.end(), func(key []byte, r *R) { page = append(page, parse(key, r)) }); err != nil {
			return false, s.checked(err)
		}
		for _, p := range page {
			if p.place.Len > 0 && !visit(p) {
				return false, nil
			}
		}
	}
	return true, nil
}
