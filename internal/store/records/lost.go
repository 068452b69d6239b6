package records

import "baton.example/baton/internal/proto/record"

// LostFiles yields the keys whose records are marked as Lost, from a key on and in order across buckets.
func (s *Store) LostFiles(from record.Key, yield func(record.Key) bool) error {
	_, err := scan(s, lostFiles.key(from), lostFiles.end(), func(v *view, key []byte, r *missingRow) bool {
		k, _ := parseKey(key)
		return v.hides(k, r.Since) || yield(k)
	})
	return err
}
