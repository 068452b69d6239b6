package routes

import (
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// loanBook keeps hand-backs right where loans overlap, as a route's steps are taken in order. A slot goes back to whoever had it
// when it was lent. A hand-back ends every later loan of its slot too: that loan's lender was only a borrower.
type loanBook struct {
	// made are the steps that may have lent something, as they came out.
	made []step
	// seized has the slots that a hand-back has taken from another server than its borrower.
	seized [len(config.Owners{})]bool
}

// note takes a step that is no hand-back.
func (b *loanBook) note(s step) { b.made = append(b.made, s) }

// handBack returns what a hand-back does to the owners before it. mayOwn says whether a lender can still have its slot.
func (b *loanBook) handBack(s step, owners config.Owners, mayOwn func(config.ServerID) bool) step {
	lent := slices.IndexFunc(b.made, func(lend step) bool { return lend.Plan == s.Plan })
	next, seized := owners, b.seized
	for slot, holder := range owners {
		changes := s.Owners[slot] != s.from[slot]
		switch {
		case lent >= 0 && mayOwn(b.made[lent].from[slot]):
			if lend := b.made[lent]; lend.from[slot] != lend.Owners[slot] {
				next[slot] = lend.from[slot]
			}
		case changes && (holder == s.from[slot] || !seized[slot]):
			next[slot] = s.Owners[slot]
		}
		if next[slot] == holder {
			continue
		}
		b.seized[slot] = seized[slot] || holder != s.from[slot]
		for i := lent + 1; i < len(b.made); i++ {
			b.made[i].from[slot] = b.made[i].Owners[slot]
		}
	}
	if next[0] != next[1] && next[0] != next[2] && next[1] != next[2] {
		s.from, s.Owners = owners, next
	}
	return s
}

// inOtherLoans returns the servers that lend or borrow a route in loans that overlap a new one. They must not borrow it in that:
// a hand-back to a server that has the route already would be no change, and be lost.
func inOtherLoans(r *config.Route, loan *config.Plan) (servers []config.ServerID) {
	old := core.OwnersAt(r, loan.Start)
	for _, p := range r.Moves() {
		lendsLater := func(lend config.Planned) bool { return lend.Plan == p.Plan && !lend.Back && lend.Start > loan.End }
		if loan.Start <= p.Start && (p.Loan && p.Start <= loan.End || p.Back && loan.End != 0 && !slices.ContainsFunc(r.Moves(), lendsLater)) {
			servers = append(servers, p.Owners[:]...)
		}
	}
	return slices.DeleteFunc(servers, old.Has)
}

func (d *Draft) mayOwn(id config.ServerID) bool { return !d.Leaving(id) && d.Health[id] != place.Down }
