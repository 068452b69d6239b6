package object

import (
	"errors"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// ErrPartStored ends an attempt at a part whose record another attempt under its reservation has written.
var ErrPartStored = errors.New("another attempt has stored the part")

// writeOnce is for the attempts at a reserved part, which share its key. A file may name that record as soon as it is
// there, so none of them may replace it. The reservation only ranks it among the part's sendings (rule L6).
func (c *Content) writeOnce(w *coord.Write) {
	rank := w.Reserved.Ballot
	rank.Attempt = uint32(c.pass.Records.Runtime.Uint64()) | 1
	w.Rank, w.Above, w.Reserved = coord.Rank{Ballot: rank}, rank, nil
	w.Call, w.Expects = coord.Call{First: true}, coord.Expectation{Absent: true}
	w.If = func(present *record.Record) error {
		if present.Live {
			return ErrPartStored
		}
		return nil
	}
}
