package routes

import (
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// spareResting returns the first owners for the draft's next new bucket, given those that it should have.
// Placement picks a server that a redeploy is resting if its zone has no other, and the bucket would then have no owner
// to spare while that one is stopped. So another stands in, and a move to the right owners waits for the turn to end.
//
// It reports false if no server can stand in.
func (d *Draft) spareResting(owners config.Owners) (config.Owners, bool) {
	if r := d.Config.Redeploy; r == nil || r.Ended {
		return owners, true
	}
	// Nothing else in this draft may use the new route's id, as a split would, or overlook the route, as a redeploy's step would.
	// Both wait for a draft in which no route is claimed.
	route := d.Config.LastRoute + config.RouteID(len(d.Delta.CreateBuckets)) + 1
	d.Claimed[route] = struct{}{}
	slot := slices.IndexFunc(owners[:], d.Resting)
	if slot < 0 {
		return owners, true
	}
	first := d.Placement().ForMove(owners, 1, owners[slot], 0, place.Need{})
	if first.Has(0) || slices.ContainsFunc(first[:], d.Resting) {
		return owners, false
	}
	d.Delta.Plan = append(d.Delta.Plan, config.Planning{Route: route, Planned: config.Planned{Start: d.Now, Owners: owners}})
	return first, true
}
