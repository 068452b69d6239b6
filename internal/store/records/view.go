package records

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tidwall/btree"
	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
)

// view is the part of the index that readers need at hand. It never changes once it is published.
type view struct {
	rangeDeletes *btree.Map[record.BucketID, []rangeDelete]
	trimmed      record.Seq
	runs         record.Runs
}

// rangeDelete is a rangeDeleteRow and its key in the table.
type rangeDelete struct {
	rangeDeleteRow
	number uint64
}

// hides reports whether a row of k that was written at seq has been range-deleted since.
func (v *view) hides(k record.Key, seq record.Seq) bool {
	list, _ := v.rangeDeletes.Get(k.Bucket)
	if len(list) == 0 {
		return false
	}
	hash := record.Hash(k.Name)
	for i := range list {
		if seq <= list[i].Seq && list[i].Span.HasHash(hash) {
			return true
		}
	}
	return false
}

func decode(b []byte, into msgp.Unmarshaler) error {
	if _, err := into.UnmarshalMsg(b); err != nil {
		return fmt.Errorf("%w: undecodable %T: %w", ErrCorrupt, into, err)
	}
	if row, ok := into.(*entryRow); ok {
		row.Record.Inline = nil // the decoder makes an empty slice
	}
	return nil
}

func getRow(rows disk.Rows, key []byte, into msgp.Unmarshaler) (bool, error) {
	var result struct {
		found bool
		err   error
	}
	err := rows.Get(key, func(value []byte) { result.found, result.err = true, decode(value, into) })
	return result.found, cmp.Or(err, result.err)
}

// row is a pointer to something that the index stores.
type row[R any] interface {
	*R
	msgp.Unmarshaler
}

func scanRows[R any, P row[R]](rows disk.Range, yield func(key []byte, r *R) bool) error {
	var bad error
	err := rows(func(key, value []byte) bool {
		r := new(R)
		bad = decode(value, P(r))
		return bad == nil && yield(key, r)
	})
	return cmp.Or(err, bad)
}

// pageRows is how many rows a background task reads or changes at a time.
const pageRows = 64

// scanPage reads a bounded number of rows. It returns the key to go on from, or nil at the end.
func scanPage[R any, P row[R]](rows disk.Rows, from, to []byte, visit func(key []byte, r *R)) (next []byte, err error) {
	n := 0
	err = scanRows[R, P](rows.Range(from, to), func(key []byte, r *R) bool {
		n++
		if n > pageRows {
			next = bytes.Clone(key)
		} else {
			visit(key, r)
		}
		return next == nil
	})
	return next, err
}

// get reads a row for a caller outside the apply lock.
func (s *Store) get(key []byte, into msgp.Unmarshaler) (bool, error) {
	found, err := getRow(s.index, key, into)
	return found, s.checked(err)
}

// checked makes an error of the index fatal: with no log of its own, it cannot be mended in part.
func (s *Store) checked(err error) error {
	if err != nil {
		return s.fail(err)
	}
	return nil
}

// scan yields rows with the view that belongs to them, and returns that view. yield may call the store.
func scan[R any, P row[R]](s *Store, from, to []byte, yield func(v *view, key []byte, r *R) bool) (*view, error) {
	s.viewMu.RLock()
	v, rows := s.view.Load(), s.index.Range(from, to)
	s.viewMu.RUnlock()
	return v, s.checked(scanRows[R, P](rows, func(key []byte, r *R) bool { return yield(v, key, r) }))
}
