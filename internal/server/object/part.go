package object

import (
	"errors"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// ErrPartStored ends an attempt at a part whose record another attempt under its reservation has written.
var ErrPartStored = errors.New("another attempt has stored the part")

// rankPart has a part's reservation, if it has one, only rank it among the part's sendings. The attempts under one share its key.
// A file may name that record as soon as it is there, so none of them may replace it.
func (c *Content) rankPart(w *coord.Write) {
	if w.Since != nil {
		w.Place, w.Since = w.Since.Place(c.key.Name), nil
	}
	if w.Reserved == nil {
		return
	}
	attempt := *w.Reserved
	attempt.Ballot.Attempt = uint32(c.pass.Records.Runtime.Uint64()) | 1
	w.Place, w.Above, w.Reserved = attempt.Place(c.key.Name), attempt.Ballot, nil
	w.Call, w.Expects = coord.Call{First: true}, coord.Expectation{Absent: true}
	w.If = func(present *record.Record) error {
		if present.Live {
			return ErrPartStored
		}
		return nil
	}
}
