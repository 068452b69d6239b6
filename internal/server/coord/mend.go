package coord

import "baton.example/baton/internal/proto/record"

// MendRow gives a standby's lost row the bytes of a write, under the window of its reservation only (rule S7).
// Like a Lost mark it commits only what it has seen, just above that. sent is as in Written.
func (c *Coordinator) MendRow(k record.Key, w Write) (sent bool, err error) {
	o, id := c.newOp(ByID(k)), c.newWriteID()
	err = o.run(func() error {
		if k.Bucket != w.Reserved.Bucket || o.window.Num != w.Reserved.Ballot.Window {
			return ErrReservationExpired
		}
		t, err := o.query(question{})
		row := t.winner
		switch {
		case err != nil:
			return err
		case !row.Live || row.Manifest != nil || row.Source().Origin != w.Value.From.Origin || row.Size != w.Value.Size:
			return ErrReservationExpired
		case w.Bytes != nil && !o.pinned:
			// Later sends carry the floor of the first, as a write's do (rule B2).
			if w.Value.Blobs, err = w.Bytes.Await(k.OfBytes(), o.window.OpenEra); err != nil {
				return err
			}
		}
		row.Inline, row.Blobs, row.Lost = w.Value.Inline, w.Value.Blobs, false
		row.Ballot.Counter, row.Ballot.Write = row.Ballot.Counter+1, id
		o.pinned, o.ownWindow = true, o.window.Num
		return o.recommit(row)
	})
	return o.pinned, err
}
