package records

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// reference is what the store should hold after some number of journal writes.
type reference struct {
	entries map[record.Key]record.Entry
	values  map[string]string
	changes []record.Digest
}

func (m reference) clone() reference {
	return reference{maps.Clone(m.entries), maps.Clone(m.values), slices.Clip(m.changes)}
}

func (m *reference) submit(b Batch) (refused bool) {
	for _, span := range b.RangeDeletes {
		maps.DeleteFunc(m.entries, func(k record.Key, _ record.Entry) bool { return span.Has(k) })
	}
	for _, v := range b.Values {
		m.values[v.Name] = string(v.Data)
		if v.Data == nil {
			delete(m.values, v.Name)
		}
	}
	for _, e := range b.Merge {
		m.merge(e)
	}
	if c := b.Commit; c != nil {
		refused = m.entries[c.Key].Promise.Above(c.Record.Ballot)
		if !refused {
			m.merge(*c)
		}
	}
	return refused
}

func (m *reference) merge(e record.Entry) {
	old := m.entries[e.Key]
	if !e.Record.Ballot.Above(old.Record.Ballot) {
		e.Record = old.Record
		if !e.Promise.Above(old.Promise) {
			return
		}
	}
	e.Promise = e.Promise.Max(old.Promise)
	m.entries[e.Key] = e
	m.changes = append(m.changes, record.Digest{Key: e.Key, Ballot: e.Record.Ballot, Promise: e.Promise})
}

func (m *reference) forget(k record.Key, floor record.WindowNum) {
	e := m.entries[k]
	if !e.Record.Live && e.Record.Stamp < floor {
		e.Record = record.Record{}
	}
	if e.Promise.Window < floor {
		e.Promise = record.Ballot{}
	}
	m.entries[k] = e
	if e.Record.Ballot.IsZero() && e.Promise.IsZero() {
		delete(m.entries, k)
	}
}

func sameEntry(a, b record.Entry) bool {
	x, _ := a.MarshalMsg(nil)
	y, _ := b.MarshalMsg(nil)
	return bytes.Equal(x, y)
}

// compare reports how a store differs from the reference.
func (m reference) compare(s *Store, keys []record.Key) error {
	var want, got []record.Key
	for _, k := range keys {
		e, held := m.entries[k]
		e.Key = k
		if held {
			want = append(want, k)
		}
		if shown, err := s.Get(k, true); err != nil || !sameEntry(shown, e) {
			return errors.Join(err, fmt.Errorf("%v has version %v and promise %v, want %v and %v",
				k, shown.Record.Ballot, shown.Promise, e.Record.Ballot, e.Promise))
		}
	}
	err := m.compareSorted(s, slices.SortedFunc(slices.Values(keys), record.Key.Compare))
	if err != nil {
		return err
	}
	for bucket := range record.BucketID(3) {
		err = errors.Join(err, s.Entries(record.Key{Bucket: bucket}, func(e *record.Entry) bool {
			got = append(got, e.Key)
			return true
		}))
	}
	slices.SortFunc(want, record.Key.Compare)
	if !slices.Equal(got, want) {
		return fmt.Errorf("listed %v, want %v", got, want)
	}
	stored, valuesErr := s.Values("")
	values := map[string]string{}
	for _, v := range stored {
		values[v.Name] = string(v.Data)
	}
	if !maps.Equal(values, m.values) {
		return fmt.Errorf("the values are %v, want %v", values, m.values)
	}
	var logged []record.Digest
	err = errors.Join(err, valuesErr, s.Changes(s.Trimmed(), s.Head().Seq, func(_ record.Seq, d record.Digest) bool {
		logged = append(logged, d)
		return true
	}))
	lacking := len(m.changes) - len(logged)
	if lacking < 0 || lacking > 0 && s.Trimmed() == 0 || !slices.Equal(logged, m.changes[lacking:]) {
		return fmt.Errorf("the log's %d changes are not the last of the %d made", len(logged), len(m.changes))
	}
	return err
}

// compareSorted checks the reads of many keys at once.
func (m reference) compareSorted(s *Store, keys []record.Key) error {
	var got []record.Entry
	var digests []record.Digest
	err := errors.Join(
		s.GetEach(keys, func(e record.Entry, err error) bool {
			got = append(got, e)
			return err == nil
		}),
		s.DigestEach(keys, func(_ int, d record.Digest) bool {
			digests = append(digests, d)
			return true
		}))
	if err != nil || len(got) != len(keys) || len(digests) != len(keys) {
		return errors.Join(err, fmt.Errorf("%d keys have %d entries and %d digests", len(keys), len(got), len(digests)))
	}
	for i, k := range keys {
		e := m.entries[k]
		e.Key = k
		if !sameEntry(got[i], e) || digests[i] != (record.Digest{Key: k, Ballot: e.Record.Ballot, Promise: e.Promise}) {
			return fmt.Errorf("in a run, %v has %v and the digest %v, want %v", k, got[i].Record.Ballot, digests[i], e.Record.Ballot)
		}
	}
	return nil
}
