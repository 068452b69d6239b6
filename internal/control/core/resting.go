package core

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// AbandonedAfter is how long a redeploy's driver must at least be silent before its loans are handed back.
const AbandonedAfter = time.Minute

// DriverState is what a term has heard from the redeploy's driver.
type DriverState struct {
	Seen  time.Duration
	Steps int
}

// DriverSilence returns how long this controller has not heard from the redeploy's driver.
func (d *Draft) DriverSilence() time.Duration {
	return d.Elapsed - max(d.Term.Driver.Seen, d.Term.Began)
}

// Resting reports whether a redeploy is about to stop a server, or has stopped it. No new window or slot may go to it.
func (d *Draft) Resting(id config.ServerID) bool { return slices.Contains(d.AllResting(), id) }

// AllResting returns the servers that are Resting.
func (d *Draft) AllResting() (servers []config.ServerID) {
	r := cmp.Or(d.Delta.Redeploy, d.Config.Redeploy)
	if r == nil || r.Ended || d.DriverSilence() >= max(d.Config.Settings.ReplaceAfter, AbandonedAfter) {
		return nil
	}
	for _, t := range r.Turns {
		if t.Resting() {
			servers = append(servers, t.Server)
		}
	}
	return servers
}

// Placeable is the servers' health as placement should see it. What can wait may choose a resting server, rather than lose a zone.
func (d *Draft) Placeable() place.Healths {
	h := slices.Clone(d.Health)
	for _, id := range d.AllResting() {
		h[id] = place.Resting
	}
	return h
}
