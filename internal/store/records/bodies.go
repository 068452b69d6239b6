package records

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/seglog"
)

// errMoved means that the index has stopped pointing at a place since the caller looked. Looking again is bounded by
// compaction, which must rewrite a whole segment each time.
var errMoved = errors.New("the bytes have moved")

// body is a run of a file's bytes in a segment.
type body struct {
	key   record.Key
	place place
	row   bodyRow
}

// bodyRow is the row of the index that points at a body for as long as that is live.
type bodyRow interface {
	// lookUp returns where the row points, and the frame that would point it at a copy.
	lookUp(s *Store, k record.Key) (place, *moveOp, error)
	// discard makes the row point nowhere if it points at b, and reports whether it did.
	discard(t *txn, b body) bool
}

// inline is the bodyRow of a record's inline body: the key's entry.
type inline struct{}

func (inline) lookUp(s *Store, k record.Key) (place, *moveOp, error) {
	// A range-deleted row counts: applying the move erases it.
	var r entryRow
	_, err := s.get(entries.key(k), &r)
	return r.Body, &moveOp{Kind: moveBody, Key: k, Ballot: r.Record.Ballot}, err
}

func (inline) discard(t *txn, b body) bool {
	old := t.entry(b.key)
	if old.Body == b.place {
		t.setBody(b.key, old, place{})
	}
	return old.Body == b.place
}

func (op *moveOp) place(lane laneID, f *seglog.Frame) place {
	return place{lane, f.DataPos(), uint32(f.DataLen), op.Sum}
}

func (s *Store) submitMove(lane laneID, op *moveOp, data []byte) *Ticket {
	op.Sum = seglog.Sum(0, data)
	meta, err := op.MarshalMsg(nil)
	if err != nil {
		return finished(err)
	}
	frame := seglog.Frame{Meta: s.sealer.seal(useMeta, meta), Data: [][]byte{data}, DataLen: len(data), DataSum: op.Sum}
	return s.lanes[lane].submit(&write{frame: frame, move: op, optional: len(data) > 0})
}

// applyMove never brings back a body that has been dropped. A move may overtake a newer copy, which is
// harmless: the body of a ballot has only ever one content.
func (t *txn) applyMove(op *moveOp, at place) {
	if op.Kind != moveBody {
		t.applyChunk(op, at)
	} else if old := t.entry(op.Key); old.Record.Ballot == op.Ballot && old.Record.LacksInline() && t.s.sealer.storedSize(old.Record.Size) == int64(at.Len) {
		t.setBody(op.Key, old, at)
	} else {
		t.s.noteDrop()
	}
}

// readBody reads and checks a body. It discards a damaged one, so that it is missing from then on. It keeps one that it cannot read.
func (s *Store) readBody(p body) ([]byte, error) {
	data := make([]byte, p.place.Len)
	err := s.files.read(p.place.segment(), data, p.place.Pos.Offset())
	if errors.Is(err, disk.ErrIO) {
		return nil, s.noteUnreadable(p, err)
	}
	err = seglog.Damage(err)
	if err == nil && seglog.Sum(0, data) != p.place.Sum {
		err = ErrCorrupt
	}
	if err == nil {
		return data, nil
	} else if !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	var damaged bool
	if err := s.update(func(t *txn) { damaged = p.row.discard(t, p) }); err != nil {
		return nil, err
	} else if !damaged {
		return nil, errMoved
	}
	err = fmt.Errorf("%s at offset %d: %w", p.place.segment().fileName(), p.place.Pos.Offset(), err)
	s.log.Error("discarded damaged bytes, to be fetched from a peer", "bucket", p.key.Bucket, "key", p.key.Name, "error", err)
	return nil, err
}

// bodyPage returns some of the bodies that the index points to: the inline ones, and then those of oldchunks.go.
// from is nil at the start, and then what the last call returned, which is nil at the end.
func (s *Store) bodyPage(from []byte) (page []body, next []byte, err error) {
	if len(from) > 0 && table(from[0]) == chunks {
		return s.chunkPage(from)
	}
	if len(from) == 0 {
		from = entries.start()
	}
	next, err = scanPage(s.index, from, entries.end(), func(key []byte, r *entryRow) {
		k, _ := parseKey(key)
		if r.Body.Len > 0 {
			page = append(page, body{k, r.Body, inline{}})
		}
	})
	if next == nil {
		next = chunks.start()
	}
	return page, next, s.checked(err)
}
