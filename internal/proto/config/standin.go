package config

import (
	"cmp"
	"slices"
	"time"
)

// A route's home is the owners that it has while every server is present. A stand-in takes the place of an owner that is
// silent, or that a redeploy is about to stop. The route's first planned window then hands it back, and so records the home.
// Every other plan is about the home, and knows nothing of stand-ins.

const (
	// StandInPlan is the plan of those hand-backs. It has no Plan, so it cannot be cancelled or forgotten.
	StandInPlan PlanID = 1<<64 - 1
	// startOfTime is a start that has passed, however far the clocks are put back.
	startOfTime Time = 1

	defaultStandInAfter = 3 * time.Second
)

// StandInWait returns stand-in-after: how long a server may be silent before its routes are lent out.
func (s Settings) StandInWait() time.Duration { return cmp.Or(s.StandInAfter, defaultStandInAfter) }

// HandBackTo returns the planned window that ends a route's stand-ins. It comes before every other plan.
// loan says whether the home is itself an operator's loan.
func HandBackTo(home Owners, loan bool) Planned {
	return Planned{Plan: StandInPlan, Start: startOfTime, Owners: home, Loan: loan, Back: true}
}

// IsLent reports whether the route waits to be handed back from stand-ins.
func (r *Route) IsLent() bool { return len(r.Planned) > 0 && r.Planned[0].Plan == StandInPlan }

// HandBack returns the window that would give the route to its home, whether or not it is lent.
func (r *Route) HandBack() Planned {
	if r.IsLent() {
		return r.Planned[0]
	}
	return HandBackTo(r.Last().Owners, r.Last().Loan)
}

// Home returns the owners that the last fixed window would have with no stand-in.
func (r *Route) Home() Owners { return r.HandBack().Owners }

// Moves returns the planned windows that change the route's home: all but the hand-back from stand-ins.
func (r *Route) Moves() []Planned {
	if r.IsLent() {
		return r.Planned[1:]
	}
	return r.Planned
}

// Lenders returns the owners for which others stand in.
func (r *Route) Lenders() []ServerID { return r.Home().Without(r.Last().Owners) }

// StandIns returns the owners of the last fixed window that only stand in.
func (r *Route) StandIns() []ServerID { return r.Last().Owners.Without(r.Home()) }

// Without returns those of the owners that are not among the others.
func (o Owners) Without(others Owners) (ids []ServerID) {
	for _, id := range o {
		if !others.Has(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Borrows reports whether a server's only part in the route is that of a stand-in, or of the borrower of a loan.
func (r *Route) Borrows(id ServerID) bool {
	lenders := r.Windows[0].Owners
	for _, w := range r.Windows {
		if !w.Loan {
			lenders = w.Owners
		}
	}
	return !lenders.Has(id) && (!r.IsLent() || !r.Home().Has(id))
}

// Keepers counts the owners of a window that do not merely borrow it.
func (r *Route) Keepers(w *Window) int {
	owners := w.Owners
	return len(slices.DeleteFunc(owners[:], r.Borrows))
}
