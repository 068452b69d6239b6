package owner

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// showVersions completes the answer to a query of a versioned key.
func (o *Owner) showVersions(q *wire.Query, reply *wire.Reply) error {
	if q.Carry {
		return o.fillCarry(&reply.Entries[0], true)
	}
	reply.Entries[0].Record.Abridge()
	if q.Upload == nil {
		return nil
	}
	rows, err := o.Store.RowsNaming(q.Key, *q.Upload)
	reply.Entries = append(reply.Entries, rows...)
	return err
}

// fillCarry gives the row that a head carries its inline body, which the store keeps only with the row.
// If that is buried or lost, whoever stores the head lists the body as missing.
func (o *Owner) fillCarry(head *record.Entry, mayBorrow bool) error {
	carried := head.Record.Carried()
	if carried == nil || !carried.LacksInline() {
		return nil
	}
	row, err := o.Store.Get(head.Key.Row(carried.Origin), true)
	rows := []record.Entry{row}
	if err != nil && !LacksOnlyBody(&row, err) {
		return err
	}
	if err != nil && mayBorrow {
		o.BorrowBodies(rows)
	}
	head.Record.SetCarriedBody(rows[0].Record.Inline)
	return nil
}

// isEssential reports whether a full disk takes a commit. It does unless that stores a new file, though a delete or
// a removal may have an old version's body with it.
func isEssential(c *wire.Commit) bool {
	r := &c.Record
	return c.WriteBack || !r.IsNewFile() && len(r.Inline)+len(r.CarriedBody()) > 0
}

// rowNames reports whether one of a key's rows names any of some blobs. A version passes from the head to a row, so the
// caller reads the head first.
func (o *Owner) rowNames(k record.Key, blobs []record.BlobID) (bool, error) {
	for _, id := range blobs {
		if rows, err := o.Store.RowsNaming(k, id); err != nil || len(rows) > 0 {
			return true, err
		}
	}
	return false, nil
}
