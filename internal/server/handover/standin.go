package handover

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
)

const (
	// briefLoan is the least that a loan must have left for its one borrower to copy the route's records.
	briefLoan = time.Minute
	// settleAlone is how long after its start the two other owners are left to settle such a loan.
	settleAlone = 5 * time.Second
)

// sitsOut reports whether this server, as the one borrower of a brief loan, can leave the route's old records where they
// are, inline bodies and all. To the protocol it is then an owner whose pull is slow: the two others settle the window,
// and every quorum includes one of them. The caller holds the lock.
func (h *Handover) sitsOut(r *config.Route, open *config.Window) bool {
	now, ahead := h.Peers.Now(), windowsFrom(r, open)
	back := slices.IndexFunc(ahead, func(w config.Window) bool { return !w.Loan })
	switch {
	case back < 1 || ahead[back].Start > now+config.Time(briefLoan) || !open.Owners.Has(h.self) || !onlyStandsIn(r, ahead, h.self):
		return false
	case r.OwnedBefore(h.self, h.Peers.Boot):
		return false // it serves nothing until it has pulled (rule 8)
	case r.Settled >= open.Num:
		return true
	}
	// The span reaches both ways, or a clock that is far behind would keep this server waiting while it is needed.
	if time.Duration(now-open.Start).Abs() >= settleAlone {
		return false
	}
	h.starts.Set(start{open.Start + config.Time(settleAlone), r.ID})
	return true
}
