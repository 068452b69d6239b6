package routes

import (
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

const (
	// StalledAfter is when a window that has not settled shows that a second owner is out of reach, though it reports.
	StalledAfter = 10 * time.Second
	// FreeRenewals is how many restarts in a row renew a route at once while none of its windows completes.
	FreeRenewals = 16
	// CrashLoopGap is the longest time between two restarts that are taken for a crash loop.
	CrashLoopGap = 10 * time.Minute
	// urgentProbation bounds the wait of a route whose last window two owners have restarted since. After a power cut it serves nothing.
	urgentProbation = 8 * time.Second
)

// BootedSince reports whether the server's present boot is too late for it to count for w by itself.
func BootedSince(c *config.Config, id config.ServerID, w *config.Window) bool {
	return w.FixedAt <= c.Server(id).Boot
}

// renewAfterRestart gives a restarted owner of the last window a window that it counts for (rule 8).
// With fewer than two owners up that window could not settle, so it waits for the second.
func (d *Draft) renewAfterRestart(r *config.Route) bool {
	last := r.Last()
	if d.Health.CountUp(last.Owners) < config.Quorum {
		return false
	}
	hasRestarted := func(id config.ServerID) bool { return d.isUp(id) && BootedSince(d.Config, id, last) }
	wait := probation(r)
	if core.CountFunc(last.Owners[:], hasRestarted) >= config.Quorum {
		wait = min(wait, urgentProbation)
	}
	for _, id := range last.Owners {
		if hasRestarted(id) && d.passed(r, d.Term.Servers[id].Seen+wait) {
			d.renewNow(r, false)
			return true
		}
	}
	return false
}

// probation is how long a restarted server must stay up before the route is renewed for it. It doubles with each
// renewal past the free ones, so a crash loop soon stops growing the chain. A hard limit would leave the route unable
// to complete once the loop ends. A window that has lasted starts the count afresh, or ordinary restarts would add up
// on a chain that cannot complete, such as a long loan.
func probation(r *config.Route) time.Duration {
	renewals := 0
	for i := len(r.Windows) - 1; i > 0 && r.Windows[i].Owners == r.Windows[i-1].Owners; i-- {
		w, before := &r.Windows[i], &r.Windows[i-1]
		if time.Duration(w.Start-before.Start) >= CrashLoopGap {
			break
		}
		if !w.Closed && !before.Closed && w.Versioning == before.Versioning && w.Standby == before.Standby {
			renewals++
		}
	}
	if renewals < FreeRenewals {
		return 0
	}
	return min(time.Second<<min(renewals-FreeRenewals, 30), CrashLoopGap)
}

// vouch lets restarted servers count again where a window that requests consult would otherwise lack a quorum (rule 8).
// None reaches behind a boot whose disk was not proven whole.
func (d *Draft) vouch(r *config.Route, settled record.WindowNum) {
	var vouched []config.ServerID
	counts := func(w *config.Window, id config.ServerID) bool {
		if slices.Contains(vouched, id) {
			return w.Counts(id, d.Config.Server(id).Proven())
		}
		return w.Counts(id, d.Config.Since(r, id))
	}
	for n := settled; n <= r.Last().Num; n++ {
		w := r.Window(n)
		for _, id := range w.Owners {
			if d.Health[id] != place.Up || counts(w, id) || !w.Counts(id, d.Config.Server(id).Proven()) {
				continue
			}
			trouble := slices.ContainsFunc(w.Owners[:], func(other config.ServerID) bool {
				return other != id && (d.Health[other] == place.Down || !counts(w, other))
			})
			if trouble || settled < r.Last().Num && d.passed(r, d.tracker.routes[r.ID].unsettled+StalledAfter) {
				vouched = append(vouched, id)
				d.Delta.Vouch = append(d.Delta.Vouch, config.Vouching{Route: r.ID, Server: id})
			}
		}
	}
}
