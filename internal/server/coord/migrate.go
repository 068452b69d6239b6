package coord

import (
	"errors"

	"baton.example/baton/internal/proto/record"
)

// ErrNotRenewed means that a route still runs under a window from format 1. Its owners' boots soon bring a new one.
var ErrNotRenewed = errors.New("the route has not been renewed since the upgrade")

// Migrate commits a key's winner again, under a ballot above every version that format 1 chose, and returns it once it is confirmed.
// If the winner is the value first written as origin and still has its OldBlobs, the record names the new bytes in their place.
// bytes may be nil. sent says whether a record that names them has left this server.
//
// To the rules this is a round that commits the value which it finds. The new blobs go with one origin for good,
// so rule B4 releases them only when that value can no longer win.
func (c *Coordinator) Migrate(k record.Key, origin record.Version, bytes Bytes) (winner record.Record, sent bool, err error) {
	o := c.newOp(ByID(k))
	var blobs []record.Blob
	err = o.run(func() (err error) {
		if upgrade := o.chain.Upgrade; upgrade != nil && o.window.Num <= upgrade.Window {
			return ErrNotRenewed
		}
		if bytes != nil && !o.pinned {
			// Later sends carry the floor of the first, as a write's do (rule B2).
			if blobs, err = bytes.Await(k, o.window.OpenEra); err != nil {
				return err
			}
		}
		ballot := o.choose(o.newWriteID(), 0)
		if winner, err = o.prepare(ballot); err != nil {
			return err
		}
		if winner.LacksInline() {
			return errAgain
		}
		winner.Version = ballot
		if bytes != nil && winner.Origin == origin && len(winner.OldBlobs) > 0 {
			winner.Blobs, winner.OldBlobs, o.pinned = blobs, nil, true
		}
		return o.recommit(winner)
	})
	return winner, o.pinned, err
}
