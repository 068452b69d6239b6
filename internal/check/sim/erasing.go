package sim

import (
	"io"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// The marks that only RunErasing reaches.
const (
	loanRenewed         Mark = "loan renewed as an ordinary window"
	redeployLoanRenewed Mark = "redeploy's loan renewed as an ordinary window"
)

// ExpectedOfErasing returns the marks that a batch of RunErasing's seeds must reach.
func ExpectedOfErasing() []Mark {
	return []Mark{loanRenewed, redeployLoanRenewed, handedBack, cursorVoided, forgotTombstone, powerLoss}
}

// RunErasing is a storm, with or without a redeploy, under an erase-within of seconds. So the stores blank frames and
// trim their logs throughout, and floors rise during loans. None of that may break a promise.
func RunErasing(seed uint64, trace io.Writer) Result {
	redeploy := seed%3 == 0
	draw := func(w *world.World) profile {
		p := drawProfile(w)
		if redeploy {
			p = drawRedeployProfile(w)
		}
		p.isDrill, p.settings.EraseWithin = false, world.Pick(w, 2*time.Second, 8*time.Second)
		return p
	}
	return run(seed, trace, draw, func(s *sim) []func() {
		r := &redeployer{sim: s}
		if redeploy {
			return []func(){s.begin, r.storm, r.finish, s.recover}
		}
		return []func(){s.begin, s.lendForLong, s.storm, s.outlastOneFault, s.recover}
	})
}

// lendForLong orders a loan that outlasts its floor. The storm's own loans seldom do.
func (s *sim) lendForLong() {
	m := api.Move{Routes: 1, Replace: 1 + s.IntN(3), In: s.UpTo(2 * time.Second), For: 5*time.Second + s.UpTo(s.length)}
	s.order(func(c *admin.Client) (*api.Moved, error) { return c.Move(m) })
}

func (s *sim) countRenewedLoan(r *config.Route, f config.Fix) {
	if f.Periodic && r.Last().Loan && len(r.Planned) > 0 {
		s.reachIf(loanRenewed, r.Planned[0].Plan != config.StandInPlan)
		s.reachIf(redeployLoanRenewed, r.Planned[0].Plan == config.StandInPlan)
	}
}
