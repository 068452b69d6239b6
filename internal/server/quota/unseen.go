package quota

import (
	"math"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// An acknowledged write is on two owners of its window, so one of any two has it. That may be a different one for each write,
// and in a handover it may be none of those whose counts stand. So no count is believed by itself: it is raised by
// the recent commits that other owners have taken and its own server has not.

func (a amount) plus(o amount) amount {
	return amount{a.files + o.files, a.bytes + o.bytes, a.parts + o.parts}
}

func (a amount) orMore(o amount) amount {
	return amount{max(a.files, o.files), max(a.bytes, o.bytes), max(a.parts, o.parts)}
}

func (a amount) orLess(o amount) amount {
	return amount{min(a.files, o.files), min(a.bytes, o.bytes), min(a.parts, o.parts)}
}

// beyond returns by how much a exceeds o, rounded up.
func (a amount) beyond(o amount) growth {
	up := func(x float64) int64 { return int64(math.Ceil(max(x, 0))) }
	return growth{up(a.files - o.files), up(a.bytes - o.bytes), up(a.files-o.files) + up(a.parts-o.parts)}
}

func amountOf(in wire.Intake) amount {
	return amount{float64(in.Files), float64(in.Bytes), float64(in.Parts)}
}

// has reports whether a count is sure to have an intake: its server has pulled that window's records, or taken the same commits.
func (all *routeReadings) has(x reading, in wire.Intake) bool {
	return in.Window < x.window || slices.ContainsFunc(all.intakes[x.server], in.Same)
}

// missed returns the most that x's count can lack of y's commits, and whether it can lack any. One may be a delete.
func (all *routeReadings) missed(x, y reading) (most amount, some bool) {
	for _, in := range all.intakes[y.server] {
		if !in.Old && !all.has(x, in) {
			most, some = most.plus(amountOf(in)), true
		}
	}
	return most.orLess(y.amount), some
}

// missEachOther reports whether each of two counts can lack a commit that the other has.
func (all *routeReadings) missEachOther(x, y reading) bool {
	_, xLacks := all.missed(x, y)
	_, yLacks := all.missed(y, x)
	return xLacks && yLacks
}

// ceiling returns the most that the owners whose counts stand can have acknowledged. Any two of them bound it.
// Either may have got records by a pull, which show in no intake, so each is raised by the other's commits.
func (all *routeReadings) ceiling(counts []reading) amount {
	least := counts[0].amount
	for i, x := range counts {
		for _, y := range counts[:i] {
			fromY, _ := all.missed(x, y)
			fromX, _ := all.missed(y, x)
			both := x.plus(fromY).orMore(y.plus(fromX))
			if i == 1 {
				least = both
			}
			least = least.orLess(both)
		}
	}
	return least
}

// elsewhere returns the most that the commits add which ceiling leaves out: those of later windows, and with only
// one count, those of its fellow owners.
func (all *routeReadings) elsewhere(r *config.Route, counts []reading) (most amount, some bool) {
	latest := all.latest(r)
	var seen []wire.Intake
	for _, server := range all.answered {
		var its amount
		for _, in := range all.intakes[server] {
			bounded := in.Window <= latest && (len(counts) >= config.Quorum || in.Old)
			lacks := func(x reading) bool { return !all.has(x, in) }
			if !bounded && slices.ContainsFunc(counts, lacks) && !slices.ContainsFunc(seen, in.Same) {
				its, seen = its.plus(amountOf(in)), append(seen, in)
			}
		}
		if total, known := all.totals[server]; known {
			its = its.orLess(total) // the commits may have replaced one another
		}
		most = most.plus(its)
	}
	return most, len(seen) > 0
}

// covered reports whether a quorum has answered of each window whose commits the counts can lack.
// A write raises the fence at a quorum of the earlier windows before it commits, so there is none above the highest fence.
func (all *routeReadings) covered(cfg *config.Config, r *config.Route) bool {
	if all.fence > r.Last().Num {
		return false
	}
	from := max(min(all.latest(r), r.Last().Num), r.Settled)
	for n := from; n <= max(all.fence, from); n++ {
		w, votes := r.Window(n), 0
		for _, id := range all.answered {
			if w.Counts(id, cfg.Since(r, id)) || w.Owners.Has(id) && all.reach(id) >= n {
				votes++
			}
		}
		if votes < w.Quorum() {
			return false
		}
	}
	return true
}

// reach returns the last window that a server has said that it has caught up with.
func (all *routeReadings) reach(server config.ServerID) (window record.WindowNum) {
	for _, x := range slices.Concat(all.shares, all.counts) {
		if x.server == server {
			window = max(window, x.window)
		}
	}
	return window
}
