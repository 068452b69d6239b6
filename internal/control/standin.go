package control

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
func (d *draft) spareResting(owners config.Owners) (config.Owners, bool) {
	if r := d.config.Redeploy; r == nil || r.Ended {
		return owners, true
	}
	// The claim puts off splits, which would take the route's id, and the redeploy's next step, which cannot see the route yet.
	route := d.config.LastRoute + config.RouteID(len(d.delta.CreateBuckets)) + 1
	d.claimed[route] = struct{}{}
	slot := slices.IndexFunc(owners[:], d.resting)
	if slot < 0 {
		return owners, true
	}
	first := d.placement().ForMove(owners, 1, owners[slot], 0, place.Need{})
	if first.Has(0) || slices.ContainsFunc(first[:], d.resting) {
		return owners, false
	}
	d.delta.Plan = append(d.delta.Plan, config.Planning{Route: route, Planned: config.Planned{Start: d.now, Owners: owners}})
	return first, true
}
