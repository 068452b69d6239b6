package routes

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// step is a planned window seen as a change: it replaces those of from that differ from its Owners.
// A route's plans are edited as steps, so that adding or removing one leaves the others doing what they were meant to.
type step struct {
	config.Planned
	from config.Owners
}

func stepsOf(r *config.Route) []step {
	steps, from := make([]step, len(r.Moves())), r.Home()
	for i, p := range r.Moves() {
		steps[i], from = step{p, from}, p.Owners
	}
	return steps
}

// on makes the step's change to other owners. If that would name a server twice or lose a zone, it returns the
// owners that the step was planned with.
func (s step) on(owners config.Owners, sets *place.Copysets) config.Owners {
	for slot, id := range s.Owners {
		if id != s.from[slot] {
			owners[slot] = id
		}
	}
	if owners[0] == owners[1] || owners[0] == owners[2] || owners[1] == owners[2] || sets.Clashes(owners) > sets.Clashes(s.Owners) {
		return s.Owners
	}
	return owners
}

// endsLoan reports whether step i of those to come hands back something that has been moved already.
func endsLoan(toCome []step, i int) bool {
	return toCome[i].Back && !slices.ContainsFunc(toCome[:i], func(lend step) bool { return lend.Plan == toCome[i].Plan })
}

func onLoan(toCome []step) bool {
	for i := range toCome {
		if endsLoan(toCome, i) {
			return true
		}
	}
	return false
}

// arrange sorts the steps, and returns the planned windows that they make.
func (d *Draft) arrange(r *config.Route, steps []step) []config.Planned {
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.Start, b.Start) })
	planned, owners := make([]config.Planned, len(steps)), r.Home()
	var loans loanBook
	for i, s := range steps {
		if s.Back {
			s = loans.handBack(s, owners, d.mayOwn)
		}
		before := owners
		owners = s.on(owners, d.Placement().Copysets)
		if !s.Back {
			loans.note(step{config.Planned{Plan: s.Plan, Owners: owners}, before})
		}
		planned[i] = config.Planned{Plan: s.Plan, Start: s.Start, Owners: owners, Back: s.Back, Loan: onLoan(steps[i+1:])}
	}
	return planned
}

// reschedule replaces a route's planned windows by those that the steps make.
func (d *Draft) reschedule(r *config.Route, steps []step) {
	planned, same := d.arrange(r, steps), 0
	for same < min(len(planned), len(r.Moves())) && planned[same] == r.Moves()[same] {
		same++
	}
	d.unplan(r, r.Moves()[same:])
	for _, p := range planned[same:] {
		d.Delta.Plan = append(d.Delta.Plan, config.Planning{Route: r.ID, Planned: p})
	}
	if !slices.Equal(planned, r.Moves()) {
		d.Claimed[r.ID] = struct{}{}
	}
}

func (d *Draft) unplan(r *config.Route, planned []config.Planned) {
	for _, p := range planned {
		d.Delta.Unplan = append(d.Delta.Unplan, config.Unplanning{Route: r.ID, Plan: p.Plan, Start: p.Start})
	}
}
