package handover

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
)

// briefLoan is the least that an operator's loan must have left for its one borrower to copy the route's records.
const briefLoan = time.Minute

// sitsOut reports whether a server can leave a route's old records where they are, inline bodies and all, as a stand-in or
// as the borrower of a brief loan. To the protocol it is then an owner whose pull is slow: the others settle the window,
// and every quorum includes one of them. boot is the server's last boot.
func sitsOut(r *config.Route, open *config.Window, self config.ServerID, boot config.Version, now config.Time) bool {
	// A server that has restarted serves nothing until it has pulled (rule 8).
	if !open.Loan || !open.Owners.Has(self) || r.OwnedBefore(self, boot) {
		return false
	}
	ahead := windowsFrom(r, open)
	back := slices.IndexFunc(ahead, func(w config.Window) bool { return !w.Loan })
	brief := back > 0 && ahead[back].Start <= now+config.Time(briefLoan)
	return (brief || r.IsLent()) && onlyStandsIn(r, ahead, self)
}

// onlyStandsIn reports whether a server's part in the windows is only to borrow them, beside a quorum of owners that do not.
// Whatever it acknowledges is on one of those as well, so its log, which may hold the whole route, need not be read.
func onlyStandsIn(r *config.Route, windows []config.Window, id config.ServerID) bool {
	needsIt := func(w config.Window) bool { return w.Owners.Has(id) && (!w.Loan || r.Keepers(&w) < w.Quorum()) }
	return r.Borrows(id) && !slices.ContainsFunc(windows, needsIt)
}
