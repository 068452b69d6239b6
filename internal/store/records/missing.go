package records

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// Missing is a key whose record names bytes that the store lacks, or whose inline body was found corrupt.
type Missing struct {
	Key record.Key
	// Since is the change from which the key has lacked bytes without a break.
	Since record.Seq
}

// MissingFrom yields the keys that lack bytes, from a key on and in order across buckets. A key drops out when they arrive.
func (s *Store) MissingFrom(from record.Key, yield func(Missing) bool) error {
	return s.missing(from, missingRows.end(), yield)
}

// MissingIn yields the keys of one bucket that lack bytes.
// It never steps over the deleted rows of other buckets, of which a copy leaves many.
func (s *Store) MissingIn(b record.BucketID, yield func(Missing) bool) error {
	return s.missing(record.Key{Bucket: b}, missingRows.bucketEnd(b), yield)
}

func (s *Store) missing(from record.Key, to []byte, yield func(Missing) bool) error {
	_, err := scan(s, missingRows.key(from), to, func(v *view, key []byte, r *missingRow) bool {
		k, _ := parseKey(key)
		return v.hides(k, r.Since) || yield(Missing{k, r.Since})
	})
	return err
}

// Missing returns the indexes of the blob's chunks that the store lacks.
func (s *Store) Missing(k record.Key, b record.Blob) ([]uint32, error) {
	var missing []uint32
	for i := range b.Chunks() {
		if found, err := s.Has(k, b.ID, i); err != nil {
			return nil, err
		} else if !found {
			missing = append(missing, i)
		}
	}
	return missing, nil
}

// Has reports whether the store has a chunk.
func (s *Store) Has(k record.Key, id record.BlobID, index uint32) (bool, error) {
	return s.get(chunkKey(k, id, index), &place{})
}

// Heal rewrites the inline body of a key's record, if that still has e's version.
func (s *Store) Heal(e record.Entry) *Ticket {
	if r := &e.Record; len(r.OldBlobs) > 0 || r.LacksInline() || r.Size == 0 {
		return finished(fmt.Errorf("the record of %q has no inline body to heal with", e.Key.Name))
	}
	return s.submitPiece(movedLane, &pieceOp{Kind: moveBody, Key: e.Key, Version: e.Record.Version}, e.Record.Inline)
}

func (t *txn) setMissing(k record.Key, missing bool, now record.Seq) {
	switch was := t.get(missingRows.key(k), &missingRow{}); {
	case missing && !was:
		t.put(missingRows.key(k), &missingRow{now})
	case was && !missing:
		t.delete(missingRows.key(k))
	}
}

// hasBlobs reports whether the store has every chunk that a record names. It looks from the end, where a fetch in
// order leaves the gap, so that fetching many blobs does not cost their number squared.
func (t *txn) hasBlobs(k record.Key, r *record.Record) bool {
	for _, b := range slices.Backward(r.OldBlobs) {
		if t.blob(k, b.ID).Chunks < b.Chunks() {
			return false
		}
	}
	return true
}

// Want is the former name of Missing.
type Want = Missing

// Wanted is the former name of MissingFrom.
func (s *Store) Wanted(from record.Key, yield func(Want) bool) error {
	return s.MissingFrom(from, yield)
}
