package disk

import (
	"bytes"

	"github.com/tidwall/btree"
)

type memRow struct{ key, value []byte }

// memRows is one version of a Mem's index. It never changes once it is committed.
type memRows struct {
	tree    *btree.BTreeG[*memRow]
	version int
}

type memIndexState struct {
	current memRows
	// survivor is the version that a crash would leave. It is drawn uniformly from those since the last flush.
	survivor memRows
	flushed  memRows
}

func newMemIndexState() memIndexState {
	less := func(a, b *memRow) bool { return bytes.Compare(a.key, b.key) < 0 }
	empty := memRows{tree: btree.NewBTreeGOptions(less, btree.Options{Degree: 8, NoLocks: true})}
	return memIndexState{empty, empty, empty}
}

func (s *memIndexState) crash() { s.current, s.flushed = s.survivor, s.survivor }

func (r memRows) Get(key []byte, use func([]byte)) error {
	if row, ok := r.tree.Get(&memRow{key: key}); ok {
		use(row.value)
	}
	return nil
}

func (r memRows) GetSorted(keys [][]byte, use func(int, []byte)) error {
	for i, key := range keys {
		if row, ok := r.tree.Get(&memRow{key: key}); ok {
			use(i, row.value)
		}
	}
	return nil
}

func (r memRows) Range(from, to []byte) Range {
	return func(yield func(key, value []byte) bool) error {
		r.tree.Ascend(&memRow{key: from}, func(row *memRow) bool {
			return bytes.Compare(row.key, to) < 0 && yield(row.key, row.value)
		})
		return nil
	}
}

// memIndex takes none of its disk's capacity, and does not rot.
type memIndex struct{ mount *mount }

func (x memIndex) rows() (rows memRows, err error) {
	err = x.mount.do(func(m *Mem) error {
		rows = m.index.current
		return nil
	})
	return rows, err
}

func (x memIndex) Get(key []byte, use func([]byte)) error {
	rows, err := x.rows()
	if err != nil {
		return err
	}
	return rows.Get(key, use)
}

func (x memIndex) GetSorted(keys [][]byte, use func(int, []byte)) error {
	rows, err := x.rows()
	if err != nil {
		return err
	}
	return rows.GetSorted(keys, use)
}

func (x memIndex) Range(from, to []byte) Range {
	rows, err := x.rows()
	if err != nil {
		return failedRange(err)
	}
	return rows.Range(from, to)
}

// CheckFiles has none to check.
func (memIndex) CheckFiles() error { return nil }

func (x memIndex) Begin() (t Txn, err error) {
	err = x.mount.do(func(m *Mem) error {
		t = memTxn{memRows{m.index.current.tree.Copy(), m.index.current.version + 1}, x.mount}
		return nil
	})
	return t, err
}

func (x memIndex) Flush() error {
	rows, err := x.rows()
	if err != nil {
		return err
	}
	return x.mount.sync(func(m *Mem) error {
		if rows.version > m.index.flushed.version {
			m.index.flushed = rows
		}
		if rows.version > m.index.survivor.version {
			m.index.survivor = rows
		}
		return nil
	})
}

func (x memIndex) Purge(func() bool) error { return x.Flush() }

func (x memIndex) Accept()      {}
func (x memIndex) Size() int64  { return 0 }
func (x memIndex) Close() error { return nil }

type memTxn struct {
	memRows
	mount *mount
}

// Range reads a copy, since the transaction may go on changing.
func (t memTxn) Range(from, to []byte) Range { return memRows{tree: t.tree.Copy()}.Range(from, to) }

func (t memTxn) Set(key, value []byte) {
	both := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	t.tree.Set(&memRow{both[:len(key)], both[len(key):]})
}

func (t memTxn) Delete(key []byte) { t.tree.Delete(&memRow{key: key}) }

func (t memTxn) DeleteRange(from, to []byte) {
	_ = t.Range(from, to)(func(key, _ []byte) bool { // it cannot fail
		t.Delete(key)
		return true
	})
}

func (t memTxn) DeleteRun(keys [][]byte) { t.DeleteRange(keys[0], keyAfter(keys[len(keys)-1])) }

func (t memTxn) Commit() error {
	return t.mount.do(func(m *Mem) error {
		m.index.current = t.memRows
		if m.rand.IntN(t.version-m.index.flushed.version+1) == 0 {
			m.index.survivor = t.memRows
		}
		return nil
	})
}

func (t memTxn) Abort() {}
