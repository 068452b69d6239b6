package records

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
)

// A route is copied in order of name. This file reads such runs of keys with one pass over the index, where a lookup
// for each key would start from the top of every level, and would push the rows that requests use out of the cache.

// longestRun bounds how long a run keeps the view from changing.
const longestRun = 128

// shortestRun is how many keys in order are worth a pass. It is 16 in production.
func (t Tuning) shortestRun() int { return int(max(t.SegmentSize>>19, 2)) }

// sortedRun returns how many of the keys, from the first on, ascend within one bucket.
func sortedRun(keys []record.Key) int {
	n := min(len(keys), 1)
	for n < min(len(keys), longestRun) && keys[n].Bucket == keys[0].Bucket && keys[n].Name > keys[n-1].Name {
		n++
	}
	return n
}

// getEntryRows decodes the row of each key that has one into its place in rows.
func getEntryRows[R any, P row[R]](s *Store, from disk.Rows, keys []record.Key, rows []R) error {
	if len(keys) < s.tuning.shortestRun() {
		for i, k := range keys {
			if _, err := getRow(from, entries.key(k), P(&rows[i])); err != nil {
				return err
			}
		}
		return nil
	}
	var bad error
	err := from.GetSorted(entries.keys(keys), func(i int, value []byte) {
		if bad == nil {
			bad = decode(value, P(&rows[i]))
		}
	})
	if err != nil {
		return err
	}
	return bad
}

// eachEntryRow visits the row of each key in turn, until visit returns false. A key with no entry has a zero row.
// visit gets the view that belongs to the row, and may block.
func eachEntryRow[R any, P row[R]](s *Store, keys []record.Key, visit func(v *view, i int, r *R) bool) error {
	buffer := make([]R, min(len(keys), longestRun))
	for first := 0; first < len(keys); {
		rows := buffer[:sortedRun(keys[first:])]
		clear(rows)
		s.viewMu.RLock()
		v := s.view.Load()
		err := getEntryRows[R, P](s, s.index, keys[first:][:len(rows)], rows)
		s.viewMu.RUnlock()
		if err != nil {
			return s.checked(err)
		}
		for i := range rows {
			if !visit(v, first+i, &rows[i]) {
				return nil
			}
		}
		first += len(rows)
	}
	return nil
}

// DigestEach yields the digest of each key's entry in turn, until yield returns false. Here, yield may block.
func (s *Store) DigestEach(keys []record.Key, yield func(i int, d record.Digest) bool) error {
	return eachEntryRow(s, keys, func(v *view, i int, r *digestRow) bool {
		if v.hides(keys[i], r.Seq) {
			*r = digestRow{}
		}
		return yield(i, r.digest(keys[i]))
	})
}

// GetEach yields what Get returns for each key in turn, with its body, until yield returns false. yield may block.
func (s *Store) GetEach(keys []record.Key, yield func(record.Entry, error) bool) error {
	return eachEntryRow(s, keys, func(v *view, i int, r *entryRow) bool {
		if v.hides(keys[i], r.Seq) {
			*r = entryRow{}
		}
		return yield(s.withBody(keys[i], r))
	})
}

// Digests is Entries for a caller that needs only the ballots, and the place in the log of each entry's last change.
func (s *Store) Digests(from record.Key, yield func(record.Seq, record.Digest) bool) error {
	_, err := scan(s, entries.key(from), entries.bucketEnd(from.Bucket), func(v *view, key []byte, r *digestRow) bool {
		k, _ := parseKey(key)
		return v.hides(k, r.Seq) || yield(r.Seq, r.digest(k))
	})
	return err
}

func (r *digestRow) digest(k record.Key) record.Digest {
	return record.Digest{Key: k, Ballot: r.Record.Ballot, Promise: r.Promise}
}

// noteAbsent finds out which keys of a batch's sorted runs have no row, so that entry need not look for each.
func (t *txn) noteAbsent(batch []record.Entry) {
	shortest := t.s.tuning.shortestRun()
	if len(batch) < shortest {
		return
	}
	keys := make([]record.Key, len(batch))
	for i := range batch {
		keys[i] = batch[i].Key
	}
	t.absent = make(map[record.Key]bool, len(keys))
	for len(keys) > 0 {
		run := keys[:sortedRun(keys)]
		keys = keys[len(run):]
		if len(run) < shortest {
			continue
		}
		for _, k := range run {
			t.absent[k] = true
		}
		t.check(t.rows.GetSorted(entries.keys(run), func(i int, _ []byte) { delete(t.absent, run[i]) }))
	}
}
