package records

import (
	"fmt"

	"baton.example/baton/internal/proto/record"
)

// This file notes the rows whose tags have come without a head, which may have lost (rule T4).

const loneTagsPrefix = "lonetags/"

func loneTagsName(row record.Digest) string {
	return fmt.Sprintf("%s%d/%s/%s", loneTagsPrefix, row.Key.Bucket, row.Ballot, row.Key.Name)
}

// bringsLoneTags reports whether a row that has come without a head has new tags from while it was noncurrent.
// A new owner has no earlier copy to compare, so it goes by the floor, as for a hint.
func bringsLoneTags(old, next *record.Record, floor record.WindowNum) bool {
	retagged := next.Meta.RetaggedAt()
	isNew := next.Ballot.Above(old.Ballot) && retagged != old.Meta.RetaggedAt()
	wasNoncurrent := record.Ballot{Counter: retagged}.Date() > next.Tenure().Until
	return isNew && wasNoncurrent && (old.Live || next.Stamp >= floor)
}

func (t *txn) noteLoneTags(row *record.Entry) {
	note := record.Digest{Key: row.Key, Ballot: row.Record.Ballot}
	t.put(valueKey(loneTagsName(note)), &note)
}

// LoneTags returns the first few rows that have been noted.
func (s *Store) LoneTags(most int) (rows []record.Digest, _ error) {
	prefix := valueKey(loneTagsPrefix)
	_, err := scan(s, prefix, prefixEnd(prefix), func(_ *view, _ []byte, row *record.Digest) bool {
		rows = append(rows, *row)
		return len(rows) < most
	})
	return rows, err
}

// DropLoneTags removes a row's note. It does not wait, since a note that outlasts a crash only costs one more head.
func (s *Store) DropLoneTags(row record.Digest) {
	s.Submit(Batch{Values: []Value{{Name: loneTagsName(row)}}})
}
