package routes

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// earlyAfter is how long a window lasts before it is renewed early. It bounds what a team's calls can cause.
const earlyAfter = 10 * time.Second

// renewEarly renews routes whose change feed (rule F5) or quota (rule Q5) waits for a new floor.
// It passes over those for which that would not help now. Their server asks again.
func (d *Draft) renewEarly(floors []config.Progress, awaited bool) *wire.Reply {
	if !d.Timed {
		return nil
	}
	for _, floor := range floors {
		r := d.Config.Route(floor.Route)
		if _, claimed := d.Claimed[floor.Route]; claimed || r == nil || r.Last().Num != floor.Window {
			continue
		}
		last := r.Last()
		canComplete := !last.Closed && d.Health.CountUp(last.Owners) == len(last.Owners)
		helps := canComplete && (awaited || !planIsNear(d.Config, r, d.Now))
		if helps && len(d.Delta.Fix) < RenewalBatch && d.lastedFor(r, earlyAfter) {
			d.Claimed[r.ID] = struct{}{}
			renewal := config.Fix{Route: r.ID, Start: d.Now, Owners: last.Owners, Periodic: true}
			d.Delta.Fix = append(d.Delta.Fix, renewal)
		}
	}
	return &wire.Reply{}
}
