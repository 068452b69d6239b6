package records

import (
	"fmt"

	"baton.example/baton/internal/proto/record"
)

// Missing is a key whose record came without its inline body, or whose body was found corrupt.
type Missing struct {
	Key record.Key
	// Since is the change from which the key has lacked its body without a break.
	Since record.Seq
}

// MissingFrom yields the keys that lack their bodies, from a key on and in order across buckets.
func (s *Store) MissingFrom(from record.Key, yield func(Missing) bool) error {
	return s.missing(from, missingRows.end(), yield)
}

// MissingIn yields the keys of one bucket that lack their bodies.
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

// Heal rewrites the inline body of a key's record, if that still has e's ballot.
func (s *Store) Heal(e record.Entry) *Ticket {
	if r := &e.Record; !r.IsInline() || r.LacksInline() || r.Size == 0 {
		return finished(fmt.Errorf("the record of %q has no inline body to heal with", e.Key.Name))
	}
	return s.submitMove(movedLane, &moveOp{Kind: moveBody, Key: e.Key, Ballot: e.Record.Ballot}, s.sealer.seal(useBody, e.Record.Inline))
}

func (t *txn) setMissing(k record.Key, missing bool, now record.Seq) {
	switch was := t.get(missingRows.key(k), &missingRow{}); {
	case missing && !was:
		t.put(missingRows.key(k), &missingRow{now})
	case was && !missing:
		t.delete(missingRows.key(k))
	}
}
