package records

import (
	"strings"

	"baton.example/baton/internal/proto/record"
)

// mergeCarry stores the rows of a head that is about to win (rule V5). They take the seqs from one on, and it returns
// the next.
func (t *txn) mergeCarry(head *record.Entry, body place, seq record.Seq) record.Seq {
	for row := range head.Record.Carry(head.Key) {
		t.merge(t.entry(row.Key), &row, body, seq, 0)
		body, seq = place{}, seq+1 // only the first can hold a version
	}
	return seq
}

// indexVersions is replace's part for a head or a row.
func (t *txn) indexVersions(k record.Key, old, next *entryRow) {
	switch {
	case next.Record.NeedsNextHead(), t.countsTwice(k, next):
		t.put(unfinished.key(k), &missingRow{next.Seq})
	case old.Record.NeedsNextHead(), old.Record.MayCountTwice() && !record.Internal(k.Name):
		t.delete(unfinished.key(k))
	case !record.IsRow(k.Name), old.Record.Ballot == next.Record.Ballot:
	default:
		for _, key := range namesOf(k, &old.Record) {
			t.delete(key)
		}
		for _, key := range namesOf(k, &next.Record) {
			t.set(key, nil)
		}
	}
}

func (t *txn) countsTwice(k record.Key, head *entryRow) bool {
	return head.Record.MayCountTwice() && !record.Internal(k.Name) &&
		t.entry(k.Row(head.Record.VersionID())).Record.HasVersion()
}

// noteLoneRow follows the merge of a row that has come without a head.
func (t *txn) noteLoneRow(row record.Key) {
	k := row.OfBytes()
	if head := t.entry(k); t.countsTwice(k, head) {
		t.put(unfinished.key(k), &missingRow{head.Seq})
	}
}

// namesOf returns the keys under which namedByRows has a row.
func namesOf(k record.Key, row *record.Record) (keys [][]byte) {
	file := k.OfBytes()
	end := strings.TrimPrefix(k.Name, record.RowsOf(file.Name))
	for _, b := range row.Blobs {
		keys = append(keys, append(namedKey(file, b.ID), end...))
	}
	if row.Manifest != nil {
		keys = append(keys, append(namedKey(file, row.Manifest.Upload), end...))
	}
	return keys
}

func namedKey(file record.Key, id [16]byte) []byte { return append(namedByRows.key(file), id[:]...) }

// RowsNaming returns the rows of a file that name a blob or an upload, without inline bodies.
func (s *Store) RowsNaming(file record.Key, id [16]byte) (rows []record.Entry, _ error) {
	var keys []record.Key
	prefix := namedKey(file, id)
	if err := s.index.Range(prefix, prefixEnd(prefix))(func(key, _ []byte) bool {
		keys = append(keys, record.Key{Bucket: file.Bucket, Name: record.RowsOf(file.Name) + string(key[len(prefix):])})
		return true
	}); err != nil {
		return nil, s.checked(err)
	}
	for _, k := range keys {
		e, err := s.Get(k, false)
		if err != nil {
			return nil, err
		}
		if e.Record.Live {
			rows = append(rows, e)
		}
	}
	return rows, nil
}

// Unfinished yields the keys whose heads are unfinished or count a version twice, from a key on and in order across buckets.
func (s *Store) Unfinished(from record.Key, yield func(record.Key) bool) error {
	_, err := scan(s, unfinished.key(from), unfinished.end(), func(v *view, key []byte, r *missingRow) bool {
		k, _ := parseKey(key)
		return v.hides(k, r.Since) || yield(k)
	})
	return err
}
