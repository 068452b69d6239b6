package pieces

import "errors"

// mapFreeList turns format 2's rows of free extents into the map of used pages. They go last, so after a crash it starts again.
func (v *volume) mapFreeList() error {
	var used []extent
	store := func() error {
		defer func() { used = nil }()
		return v.change(func(t *txn) {
			for _, e := range used {
				t.mark(e, true)
			}
		})
	}
	var from page
	var failure error
	useUpTo := func(end page) {
		for ; failure == nil && from < end; from = used[len(used)-1].end() {
			if len(used) == reapRows || totalPages(used) >= stridePages {
				failure = store()
			}
			used = append(used, extent{from, min(end-from, stridePages)})
		}
	}
	var found bool
	err := scanRows(v.index, freeTable.start(), freeTable.end(), func(_ []byte, free extent) bool {
		if !found {
			found, failure = true, v.change(func(t *txn) { t.rows.DeleteRange(usedTable.start(), usedTable.end()) })
		}
		useUpTo(free.Start)
		from = free.end()
		return failure == nil
	})
	if !found || err != nil {
		return err
	}
	useUpTo(v.data.usable(v.state.Files - 1).end())
	if err := errors.Join(failure, store()); err != nil {
		return err
	}
	return v.change(func(t *txn) { t.rows.DeleteRange(freeTable.start(), freeTable.end()) })
}
