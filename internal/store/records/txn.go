package records

import (
	"cmp"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
)

// txn is one change to the index, made under the apply lock. After an error its reads find nothing and it cannot
// commit, so the logic on top of it need not check each step.
type txn struct {
	s    *Store
	rows disk.Txn
	err  error
	view *view
	// ownView says that view is a copy that has not been published.
	ownView bool
	// absent has some keys that are known to have no entry row.
	absent map[record.Key]bool
}

// scratch is memory that transactions reuse.
type scratch struct {
	value []byte
	// The rows of these have changed, and are written once at the end.
	segments []segmentID
	buckets  []record.BucketID
}

// update runs f as a transaction. It does not block, and any error is fatal.
func (s *Store) update(f func(t *txn)) error {
	if err := s.failed(); err != nil {
		return err
	}
	return s.checked(s.transact(f))
}

func (s *Store) transact(f func(t *txn)) error {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	rows, err := s.index.Begin()
	if err != nil {
		return err
	}
	t, before := &txn{s: s, rows: rows, view: s.view.Load()}, s.state
	f(t)
	t.saveSegments()
	t.saveSizes()
	if s.state != before {
		t.put(state.start(), &s.state)
	}
	if t.err != nil {
		rows.Abort()
		return t.err
	}
	if t.ownView {
		s.viewMu.Lock()
		defer s.viewMu.Unlock()
	}
	if err := rows.Commit(); err != nil {
		return err
	}
	s.view.Store(t.view)
	if t.ownView && t.view.rangeDeletes.Len() > 0 {
		s.wakeRangeDeletes.Notify() // any earlier, it could find no range delete and go back to sleep
	}
	if s.state.Changes != before.Changes {
		s.showRecent()
	}
	s.head.Store(uint64(s.state.Head))
	return nil
}

// editView returns the view that the transaction will publish.
func (t *txn) editView() *view {
	if !t.ownView {
		t.view = &view{t.view.rangeDeletes.Copy(), t.view.trimmed, t.view.runs}
		t.ownView = true
	}
	return t.view
}

func (t *txn) check(err error) { t.err = cmp.Or(t.err, err) }

func (t *txn) get(key []byte, into msgp.Unmarshaler) bool {
	found, err := getRow(t.rows, key, into)
	t.check(err)
	return found && t.err == nil
}

func (t *txn) put(key []byte, r msgp.Marshaler) {
	value, err := r.MarshalMsg(t.s.scratch.value[:0])
	t.check(err)
	t.s.scratch.value = value
	t.set(key, value)
}

func (t *txn) set(key, value []byte) {
	t.rows.Set(key, value)
	t.s.addUnflushed(unflushed{rows: 1})
}

func (t *txn) delete(key []byte) {
	t.rows.Delete(key)
	t.s.addUnflushed(unflushed{rows: 1})
}
