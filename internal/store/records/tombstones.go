package records

import "baton.example/baton/internal/proto/record"

func (r *entryRow) isTombstone() bool { return !r.Record.IsKept() && !r.Record.Ballot.IsZero() }

// forgettableFrom returns the lowest floor at which forget would drop something, or zero if there is none.
func (r *entryRow) forgettableFrom() record.WindowNum {
	switch {
	case r.isTombstone() && !r.Promise.IsZero():
		return min(r.Record.Stamp, r.Promise.Window) + 1
	case r.isTombstone():
		return r.Record.Stamp + 1
	case !r.Promise.IsZero():
		return r.Promise.Window + 1
	}
	return 0
}

// Tombstones yields the keys from a key on, in order across buckets, whose entry has a tombstone or a promise,
// each with the lowest floor at which Forget would drop something.
func (s *Store) Tombstones(from record.Key, yield func(k record.Key, floor record.WindowNum) bool) error {
	_, err := scan(s, tombstones.key(from), tombstones.end(), func(v *view, key []byte, r *tombstoneRow) bool {
		k, _ := parseKey(key)
		return v.hides(k, r.Seq) || yield(k, r.Floor)
	})
	return err
}

// Forget drops a key's tombstone if it was stamped before floor, and its promise if that was made before floor.
// It does not block: it takes effect in order with the batches, unless a crash or a full disk comes first.
//
// It goes through the journal because later batches depend on it. If a crash brought a promise back, replay would
// refuse a commit that had been acknowledged.
func (s *Store) Forget(k record.Key, floor record.WindowNum) error {
	t := s.journal(&write{batch: &journalOp{Forget: &forgetOp{k, floor}}, optional: true})
	if t.Done() {
		return t.Wait()
	}
	return nil
}

func (t *txn) forget(k record.Key, floor record.WindowNum) {
	old := t.entry(k)
	if from := old.forgettableFrom(); from == 0 || floor < from {
		return
	}
	next := *old
	if old.isTombstone() && old.Record.Stamp < floor {
		next.Record, next.Body = record.Record{}, place{}
	}
	if old.Promise.Window < floor {
		next.Promise = record.Ballot{}
	}
	t.replace(k, old, &next, t.s.state.Head)
}
