package pieces

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

// recentArrivals is how many of each group's arrivals a disk keeps in memory. A follower that is further behind reads
// the index, and has that many rows over which to spread the cost of the seek.
const recentArrivals = 64

// arrival is a row of arrivalTable.
type arrival struct {
	seq record.Seq
	id  record.BlobID
}

// recent is the end of a group's arrivals, as the index has them: all that are above after, in order.
type recent struct {
	after    record.Seq
	arrivals []arrival
}

// arrivalChange is a transaction's adding or deleting of an arrival.
type arrivalChange struct {
	arrival
	born    record.Seq
	deleted bool
}

// recents has the groups that have had an arrival in this run, by their Born.
type recents map[record.Seq]*recent

func (all recents) apply(c arrivalChange) {
	r := all[c.born]
	switch {
	case c.deleted && r == nil:
	case c.deleted:
		r.arrivals = slices.DeleteFunc(r.arrivals, func(a arrival) bool { return a.seq == c.seq })
	case r == nil:
		all[c.born] = &recent{c.seq - 1, []arrival{c.arrival}}
	case len(r.arrivals) == recentArrivals:
		r.after = r.arrivals[0].seq
		r.arrivals = append(slices.Delete(r.arrivals, 0, 1), c.arrival)
	default:
		r.arrivals = append(r.arrivals, c.arrival)
	}
}

// sinceInMemory is since for a follower that has nearly kept up, on a disk that works. It does not block.
func (v *volume) sinceInMemory(g record.GroupID, after record.Position, limit int) (_ Arrivals, answered bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	row, held := v.shown(g)
	if v.err != nil || v.calls.stalled() || !held || !row.continues(v.runs, after) {
		return Arrivals{}, false
	}
	page := Arrivals{Next: record.Position{Run: v.runs.Current(), Seq: row.Head}}
	if after.Seq >= row.Head {
		return page, true
	}
	r := v.recents[row.Born]
	if r == nil || after.Seq < r.after {
		return Arrivals{}, false
	}
	drops := v.queue.drops(g)
	for _, a := range r.arrivals {
		if a.seq > after.Seq && !page.add(a, drops, limit) {
			break
		}
	}
	return page, true
}
