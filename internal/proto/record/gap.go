package record

import "math"

//msgp:ignore Gap RowReader

// Gap is the part of a history that a reader leaves out: the noncurrent versions that come after the newest so many,
// and have an id above Until. The zero Gap leaves out none.
type Gap struct {
	After int
	Until Ballot
}

// RowReader yields a head's noncurrent versions from an id down. Its caller is unlikely to take more than most.
type RowReader func(from Ballot, most int, yield func(*Record) bool) error

// Walk yields a head, and then its noncurrent versions on both sides of the gap.
func (g Gap) Walk(head *Record, yield func(*Record) bool, rows RowReader) error {
	if !yield(head) {
		return nil
	}
	if g.Until.IsZero() {
		return rows(head.VersionID(), math.MaxInt, yield)
	}
	seen, reached := 0, false
	err := rows(head.VersionID(), g.After+1, func(row *Record) bool {
		reached = seen >= g.After && row.Origin.Above(g.Until)
		seen++
		return !reached && yield(row)
	})
	if err != nil || !reached {
		return err
	}
	return rows(g.Until, math.MaxInt, yield)
}
