package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const (
	// stalledAfter is when a window that has not settled shows that a second owner is out of reach, though it reports.
	stalledAfter = 10 * time.Second
	// freeRenewals is how many restarts in a row renew a route at once while none of its windows completes.
	freeRenewals = 16
	// crashLoopGap is the longest time between two restarts that are taken for a crash loop.
	crashLoopGap = 10 * time.Minute
)

// register records a boot (rule 8).
func (d *draft) register(req *wire.Register) *wire.Reply {
	boot := req.Boot
	if boot.Name == "" {
		return wire.Fail(errors.New("a server needs a name"))
	}
	if err := config.CheckWeight(boot.Weight); err != nil {
		return wire.Fail(err)
	}
	if len(d.delta.GiveUp) > 0 || slices.ContainsFunc(d.delta.Boots, func(b config.Boot) bool { return b.Name == boot.Name }) {
		return nil
	}
	switch s := d.config.ServerNamed(boot.Name); {
	case s != nil && req.Previous == s.Boot && s.Address != boot.Address && d.health[s.ID] != place.Down:
		// Only a process at the same address shows, by holding the port, that the earlier one has ended.
		return notReady(fmt.Sprintf("a process at %s is still reporting as %s: stop it, or give this one another name", s.Address, s.Name))
	case s == nil && req.Previous == 0, s != nil && req.Previous == s.Boot:
		d.delta.Boots = append(d.delta.Boots, boot)
		// A drained server that comes back with another disk is a new machine under an old name.
		if s != nil && s.Leaves != 0 && !boot.Intact && !d.term.needs(s.ID) {
			d.delta.Leave = append(d.delta.Leave, config.Leaving{Server: s.ID})
		}
		return &wire.Reply{}
	case s != nil && req.Previous < s.Boot && s.Log == boot.Log:
		return &wire.Reply{Version: s.Boot}
	}
	return &wire.Reply{Status: wire.Conflict}
}

// bootedSince reports whether the server's present boot is too late for it to count for w by itself.
func bootedSince(c *config.Config, id config.ServerID, w *config.Window) bool {
	return w.FixedAt <= c.Server(id).Boot
}

// renewAfterRestart gives a restarted owner of the last window a window that it counts for (rule 8).
// With fewer than two owners up that window could not settle, so it waits for the second.
func (d *draft) renewAfterRestart(r *config.Route) bool {
	last := r.Last()
	if d.health.CountUp(last.Owners) < config.Quorum {
		return false
	}
	for _, id := range last.Owners {
		if d.health[id] == place.Up && bootedSince(d.config, id, last) && d.passed(r, d.term.servers[id].seen+probation(r)) {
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
		if time.Duration(r.Windows[i].Start-r.Windows[i-1].Start) >= crashLoopGap {
			break
		}
		if !r.Windows[i].Closed && !r.Windows[i-1].Closed {
			renewals++
		}
	}
	if renewals < freeRenewals {
		return 0
	}
	return min(time.Second<<min(renewals-freeRenewals, 30), crashLoopGap)
}

// vouch lets restarted servers count again where a window that requests consult would otherwise lack a quorum (rule 8).
// A vouch trusts the disk check, so as few as possible are given, and none reaches behind a failed check.
func (d *draft) vouch(r *config.Route, settled record.WindowNum) {
	var vouched []config.ServerID
	counts := func(w *config.Window, id config.ServerID) bool {
		if slices.Contains(vouched, id) {
			return w.Counts(id, d.config.Server(id).Lost)
		}
		return w.Counts(id, d.config.Since(r, id))
	}
	for n := settled; n <= r.Last().Num; n++ {
		w := r.Window(n)
		for _, id := range w.Owners {
			if d.health[id] != place.Up || counts(w, id) || !w.Counts(id, d.config.Server(id).Lost) {
				continue
			}
			trouble := slices.ContainsFunc(w.Owners[:], func(other config.ServerID) bool {
				return other != id && (d.health[other] == place.Down || !counts(w, other))
			})
			if trouble || settled < r.Last().Num && d.passed(r, d.term.routes[r.ID].unsettled+stalledAfter) {
				vouched = append(vouched, id)
				d.delta.Vouch = append(d.delta.Vouch, config.Vouching{Route: r.ID, Server: id})
			}
		}
	}
}
