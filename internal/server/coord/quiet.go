package coord

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// InTurn runs a read in a turn of a versioned key's line, so that the key most likely stays as it is meanwhile.
// It leaves no promise, and proves nothing: writes go on once the turn has run out.
func (c *Coordinator) InTurn(k record.Key, read func() error) error {
	o, id := c.newOp(ByID(k)), c.newWriteID()
	o.asksAll = true
	var ballot record.Ballot
	err := o.run(func() (err error) {
		ballot, _, err = o.announce(id, blindMark, question{})
		if err == nil {
			_, err = o.query(question{intent: wire.Turn, ballot: ballot})
		}
		if err != nil {
			o.withdraw(ballot)
		}
		return err
	})
	if err != nil {
		return err
	}
	defer o.withdraw(ballot)
	return read()
}
