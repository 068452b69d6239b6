package records

import "baton.example/baton/internal/proto/record"

// Preload puts records without bodies straight into the index, as if they had been written long ago: the change log
// does not show them, so no peer will ever copy them. It is for measuring a large store, and no server calls it.
// They are durable after Close.
func (s *Store) Preload(entries []record.Entry) error {
	return s.update(func(t *txn) {
		for _, e := range entries {
			t.replace(e.Key, &entryRow{}, &entryRow{Record: e.Record, Seq: s.state.Head}, s.state.Head)
		}
	})
}
