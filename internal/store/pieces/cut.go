package pieces

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

// forgetCut takes out of the index the pieces that lie beyond the end of a file, but for those that a crash tore.
// If there are any, the disk's history ends, as in a rebuild: its positions and values claim what it no longer has.
//
// It needs no frame. No file grows before the checkpoint that follows, so after a crash the next start does the same.
func (v *volume) forgetCut(torn []op, last frame) error {
	if v.sawSynced(last) {
		torn = nil // no crash tears what was synced
	}
	var beyond []extent
	for n := range v.state.Files {
		beyond = append(beyond, v.data.unwritten(n))
	}
	var whole bool
	err := v.watched(func() (err error) {
		whole, err = allFree(v.index, beyond...)
		return err
	})
	if whole || err != nil {
		return err
	}
	var count int64
	for from := pieceTable.start(); from != nil; {
		err := v.change(func(t *txn) {
			var cut []record.BlobID
			cut, from = t.cutPieces(from)
			for _, id := range cut {
				if slices.ContainsFunc(torn, func(o op) bool { return o.ID == id }) {
					continue
				}
				if count == 0 {
					t.endHistory()
				}
				t.drop(id)
				count++
			}
		})
		if err != nil {
			return err
		}
	}
	if count > 0 {
		v.locked(func() { v.damaged += count })
		v.log.Error("a data file has been cut short: the pieces beyond its end must be fetched again", "pieces", count)
	}
	return nil
}

// cutPieces reads some rows, and returns the key to go on from, or nil.
func (t *txn) cutPieces(from []byte) (cut []record.BlobID, next []byte) {
	left := reapRows
	t.check(scanRows(t.rows, from, pieceTable.end(), func(key []byte, row pieceRow) bool {
		id := idOf(key)
		if t.v.groups[id.Group()].Born == record.Seq(firstNumber(key)) && slices.ContainsFunc(row.Extents, t.v.data.lacks) {
			cut = append(cut, id)
		}
		left--
		if left == 0 {
			next = successor(key)
		}
		return left > 0
	}))
	return cut, next
}

func (t *txn) endHistory() {
	t.runs = nil
	t.rows.Delete(runTable.start())
	for g := range t.v.groups {
		t.group(g).Value = nil
	}
}
