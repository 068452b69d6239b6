package place

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// Vacancy is a place in a route whose owner is away.
type Vacancy struct {
	// Home is the route's owners with nobody away. Owners is those chosen so far, with 0 for each vacant place.
	Home, Owners config.Owners
	Slot         int
	// Holder has the place now, and keeps it unless another server would span more zones or hosts. It may be 0.
	Holder config.ServerID
	// Restarted are the servers that would have to copy the whole route before they served it (rule 8).
	Restarted []config.ServerID
	Need      Need
}

func (v Vacancy) with(id config.ServerID) config.Owners {
	v.Owners[v.Slot] = id
	return v.Owners
}

// Reserves chooses stand-ins. It spreads them evenly, since each may come to copy its routes as their owner.
type Reserves struct {
	*Placer
	// Able are the servers that may take a new place, and Borrowed counts, by id, the places that each has.
	Able     []config.ServerID
	Borrowed []int
	// Limit is how many places a server takes while another can. Without it, a zone's last server would get them all.
	Limit int
	// Triples counts the routes on each sorted triple. A stand-in may have TriplePenalty more load to keep to one of those,
	// or to one that an earlier stand-in has begun: each new triple is another way for three faults to lose a route.
	Triples       map[config.Owners]int
	TriplePenalty float64

	begun map[config.Owners]bool
}

// fitness ranks a stand-in. Lower is better, field by field.
type fitness struct {
	overLimit bool
	clashes   int
	newcomer  bool
	restarted bool
	load      float64
}

func (f fitness) compare(o fitness) int {
	return cmp.Or(falseFirst(f.overLimit, o.overLimit), cmp.Compare(f.clashes, o.clashes),
		falseFirst(f.newcomer, o.newcomer), falseFirst(f.restarted, o.restarted), cmp.Compare(f.load, o.load))
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// Fill returns the stand-in for a vacancy, or 0 if no server can take it.
func (r *Reserves) Fill(v Vacancy) config.ServerID {
	best, least := v.Holder, fitness{}
	if best != 0 {
		least.clashes = r.Clashes(v.with(best))
		if least.clashes <= r.Clashes(v.Home) {
			return best
		}
	}
	for _, id := range r.Able {
		if id == v.Holder || v.Home.Has(id) || v.Owners.Has(id) || !r.Room.Fits(id, v.Need) {
			continue
		}
		f := fitness{
			overLimit: r.Borrowed[id] >= r.Limit, clashes: r.Clashes(v.with(id)), newcomer: true,
			restarted: slices.Contains(v.Restarted, id),
		}
		if best != 0 && f.compare(least) > 0 {
			continue // whatever its load
		}
		f.load = r.loadOf(id, v.with(id))
		if best == 0 || f.compare(least) < 0 {
			best, least = id, f
		}
	}
	if best != v.Holder {
		r.Borrowed[best]++
		r.Room[best] -= v.Need.CostTo(best)
		if r.begun == nil {
			r.begun = map[config.Owners]bool{}
		}
		r.begun[Sorted(v.with(best))] = true
	}
	return best
}

// loadOf counts what a server borrows far more than what it owns, so that an empty server does not get every place.
func (r *Reserves) loadOf(id config.ServerID, owners config.Owners) float64 {
	load := (float64(r.Borrowed[id]+1) + float64(r.Count[id])/10) / r.weight[id]
	if triple := Sorted(owners); r.Triples[triple] == 0 && !r.begun[triple] {
		load *= 1 + r.TriplePenalty
	}
	return load
}
