package coord

import (
	"errors"

	"baton.example/baton/internal/proto/record"
)

// ErrNotRenewed means that a route does not yet run under a window that is late enough for an Amendment.
var ErrNotRenewed = errors.New("the route has not been renewed yet")

// Amendment asks for a key's value to be committed again as it is, or with its bytes in new blobs.
type Amendment struct {
	// After is a window that the new ballot must lie beyond.
	After record.WindowNum
	// Bytes may be nil. Otherwise Attach is given the winner and their blobs, and reports whether it has made it name them.
	// It must do so for one origin only, so that rule B4 releases the blobs only when that value can no longer win.
	Bytes  Bytes
	Attach func(winner *record.Record, blobs []record.Blob) bool
}

// Amend returns the key's winner once it is confirmed. To the rules this is a round that commits the value which it finds.
// sent says whether a record that names the new blobs has left this server.
func (c *Coordinator) Amend(k record.Key, a Amendment) (winner record.Record, sent bool, err error) {
	o := c.newOp(ByID(k))
	var blobs []record.Blob
	err = o.run(func() (err error) {
		if o.window.Num <= a.After {
			return ErrNotRenewed
		}
		if a.Bytes != nil && !o.pinned {
			// Later sends carry the floor of the first, as a write's do (rule B2).
			if blobs, err = a.Bytes.Await(k, o.window.OpenEra); err != nil {
				return err
			}
		}
		winner, err = o.rewrite(nil, fromAll, func(found *record.Record) error {
			if a.Bytes != nil && a.Attach(found, blobs) {
				o.pinned = true
			}
			return nil
		})
		return err
	})
	return winner, o.pinned, err
}
