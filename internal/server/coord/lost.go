package coord

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// MarkLost sets or clears the Lost mark of the file that was first written as origin, if that is still the key's winner.
//
// To the rules this is a round that commits the value which it finds. So the mark is kept, handed over and
// replaced with the record, and users see no change.
func (c *Coordinator) MarkLost(k record.Key, origin record.Version, lost bool, timeout time.Duration) error {
	o := c.newOp(ByID(k)).within(timeout)
	return o.run(func() error {
		ballot := o.choose(o.newWriteID(), 0)
		winner, err := o.prepare(ballot)
		if err != nil {
			return err
		}
		if winner.LacksInline() {
			return errAgain
		}
		winner.Version = ballot
		if winner.Origin == origin {
			winner.Lost = lost
		}
		return o.recommit(winner)
	})
}
