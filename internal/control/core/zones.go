package core

import (
	"slices"

	"baton.example/baton/internal/proto/config"
)

// Zones tells the routes and groups that the loss of one zone would stop needlessly.
type Zones struct {
	of   []string // by server
	open []string // those that could take a copy
}

// ZonesOf counts a zone as open if it has a server that is not leaving, and passes the test.
func ZonesOf(c *config.Config, usable func(config.ServerID) bool) Zones {
	z := Zones{of: make([]string, c.ServerCount()+1)}
	for s := range c.Servers() {
		z.of[s.ID] = s.ZoneKey()
		if s.Leaves == 0 && usable(s.ID) && !slices.Contains(z.open, z.of[s.ID]) {
			z.open = append(z.open, z.of[s.ID])
		}
	}
	return z
}

// Crowd reports whether two of the servers share a zone, though an open one has none of them.
func (z Zones) Crowd(o config.Owners) bool {
	a, b, c := z.of[o[0]], z.of[o[1]], z.of[o[2]]
	return (a == b || a == c || b == c) && slices.ContainsFunc(z.open, func(zone string) bool { return zone != a && zone != b && zone != c })
}

// Shares reports whether the server in a slot has another of them in its zone.
func (z Zones) Shares(o config.Owners, slot int) bool {
	return CountFunc(o[:], func(id config.ServerID) bool { return z.of[id] == z.of[o[slot]] }) > 1
}

// Crowding is what a status goes by. It shows all that is crowded, and a wait lasts while a zone with a live server could mend that.
type Crowding struct{ All, Alive Zones }

// CrowdingOf is for a config's servers, of which some are alive.
func CrowdingOf(c *config.Config, alive func(config.ServerID) bool) Crowding {
	return Crowding{ZonesOf(c, func(config.ServerID) bool { return true }), ZonesOf(c, alive)}
}
