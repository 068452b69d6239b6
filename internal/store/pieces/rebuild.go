package pieces

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/record"
)

const (
	// rebuildName is a file that exists from when the index is found damaged until it has been rebuilt.
	rebuildName = "rebuild"
	// scanPages is how much a rebuild reads at a time.
	scanPages = 1 << 10
)

// rebuild makes the index anew from the pieces' headers, which is also how an empty disk gets one.
//
// Pieces that were dropped and not yet erased come back. One of them can share pages with a live piece, if both have
// the same bytes there. Nothing tells which is which, so the second is returned, to be put again.
func (v *volume) rebuild(frames []frame, cause error) (displaced []Piece, _ error) {
	known := v.pieceCount()
	state := stateRow{Salt: v.data.Salt, Applied: lastOf(frames).Number, Head: lastOf(frames).Head}
	if err := v.watched(func() error { return v.emptyIndex(state) }); err != nil {
		return nil, err
	}
	for n := range v.data.files {
		all, err := v.data.written(n)
		if err != nil {
			return nil, err
		}
		if all.Pages > 0 {
			v.log.Error("rebuilding the index of pieces", "file", dataName(n), "bytes", all.Pages.bytes(), "cause", cause)
		}
		for at := all.Start; at < all.end(); at += scanPages {
			err := v.watched(func() error {
				more, err := v.adopt(extent{at, min(scanPages, all.end()-at)})
				displaced = append(displaced, more...)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
	}
	v.locked(func() { v.damaged += max(known-v.pieceCount(), 0) })
	if len(displaced) == 0 { // a crash would lose those
		if err := v.keepHistory(frames); err != nil {
			return nil, err
		}
	}
	if err := v.checkpoint(); err != nil {
		return nil, err
	}
	return displaced, v.watched(func() error { return errors.Join(v.dir.Remove(rebuildName), v.dir.SyncDir()) })
}

func (v *volume) pieceCount() (count int64) {
	for _, g := range v.groups {
		count += g.Pieces
	}
	return count
}

func (v *volume) emptyIndex(state stateRow) (err error) {
	if err := createFile(v.dir, rebuildName, nil); err != nil {
		return err
	}
	if v.index != nil {
		_ = v.index.Close() // it is damaged, and about to be deleted
	}
	if v.index, err = v.disk.openIndex(true, v.asIndexUser()); err != nil {
		return err
	}
	v.reset(state, nil, map[record.GroupID]groupRow{})
	return v.transact(func(t *txn) {
		t.rows.DeleteRange([]byte{0}, []byte{0xff})
		t.state.Files = len(v.data.files)
	})
}

// adopt adds the sound pieces that begin within some pages. It fails if it cannot read one: what it passes over is erased.
func (v *volume) adopt(within extent) (displaced []Piece, _ error) {
	b, err := v.data.read(within)
	if err != nil {
		return nil, err
	}
	err = v.transact(func(t *txn) {
		for i := range within.Pages {
			var h header
			size, _, err := v.data.openHeader(within.Start+i, b[i.bytes():][:pageSize], &h)
			t.check(err)
			if size == 0 || slices.ContainsFunc(h.Extents, v.data.lacks) {
				continue
			}
			row := *h.row(size)
			c, err := v.data.readPiece(allOf(h.ID), row, cached)
			if errors.Is(err, ErrCorrupt) {
				continue // it was dropped and partly overwritten, or has rotted
			}
			free, mapErr := allFree(t.rows, row.Extents...)
			switch {
			case err != nil || mapErr != nil:
				t.check(errors.Join(err, mapErr))
			case free:
				t.put(h.ID, row, false)
			default:
				displaced = append(displaced, c.piece())
				continue
			}
			discard(c)
		}
	})
	return displaced, err
}
