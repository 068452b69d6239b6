package records

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// Want is a key whose record names bytes that the store lacks, or whose inline body was found corrupt.
type Want struct {
	Key record.Key
	// Since is the change from which the key has lacked bytes without a break.
	Since record.Seq
}

// Wanted yields the wants from a key on, in order across buckets. A want ends by itself when the bytes arrive.
func (s *Store) Wanted(from record.Key, yield func(Want) bool) error {
	return s.wanted(from, wants.end(), yield)
}

// WantedIn yields a bucket's wants. It never steps over the deleted rows of other buckets, of which a copy leaves many.
func (s *Store) WantedIn(b record.BucketID, yield func(Want) bool) error {
	return s.wanted(record.Key{Bucket: b}, wants.bucketEnd(b), yield)
}

func (s *Store) wanted(from record.Key, to []byte, yield func(Want) bool) error {
	_, err := scan(s, wants.key(from), to, func(v *view, key []byte, r *wantRow) bool {
		k, _ := parseKey(key)
		return v.hides(k, r.Since) || yield(Want{k, r.Since})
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
	if r := &e.Record; len(r.Blobs) > 0 || r.LacksInline() || r.Size == 0 {
		return finished(fmt.Errorf("the record of %q has no inline body to heal with", e.Key.Name))
	}
	return s.submitPiece(movedLane, &pieceOp{Kind: moveBody, Key: e.Key, Version: e.Record.Version}, e.Record.Inline)
}

func (t *txn) setWanted(k record.Key, wanted bool, now record.Seq) {
	switch was := t.get(wants.key(k), &wantRow{}); {
	case wanted && !was:
		t.put(wants.key(k), &wantRow{now})
	case was && !wanted:
		t.delete(wants.key(k))
	}
}

// hasBlobs reports whether the store has every chunk that a record names. It looks from the end, where a fetch in
// order leaves the gap, so that fetching many blobs does not cost their number squared.
func (t *txn) hasBlobs(k record.Key, r *record.Record) bool {
	for _, b := range slices.Backward(r.Blobs) {
		if t.blob(k, b.ID).Chunks < b.Chunks() {
			return false
		}
	}
	return true
}
