package records

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// recentChanges is the end of the change log, decoded: every change after a seq. Each peer reads that part again and
// again, and a pull reads the whole look-back span. A copy never changes below its length.
type recentChanges struct {
	after   record.Seq
	changes []change
}

type change struct {
	seq record.Seq
	row changeRow
}

// add keeps at least the last kept changes, and at most twice as many.
func (r *recentChanges) add(c change, kept int) {
	if len(r.changes) == 2*kept {
		r.after, r.changes = r.changes[kept-1].seq, append(make([]change, 0, 2*kept), r.changes[kept:]...)
	}
	r.changes = append(r.changes, c)
}

// each yields the changes in (after, upTo], where after >= r.after.
func (r *recentChanges) each(after, upTo record.Seq, yield func(record.Seq, *changeRow) bool) {
	from, _ := slices.BinarySearchFunc(r.changes, after+1, func(c change, seq record.Seq) int { return cmp.Compare(c.seq, seq) })
	for i := from; i < len(r.changes) && r.changes[i].seq <= upTo; i++ {
		if !yield(r.changes[i].seq, &r.changes[i].row) {
			return
		}
	}
}
