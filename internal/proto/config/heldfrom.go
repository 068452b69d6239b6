package config

import "slices"

// heldFrom returns a route's HeldFrom as this version makes its last window the floor (rule F5).
//
// A new owner, or one with a new disk, has copied what was stamped before the former floor and logged no hints for it.
// After a write-off nobody can say what has changed, so every consumer must resync.
func (c *Config) heldFrom(r *Route) Version {
	former := &r.Windows[0]
	isNew := func(id ServerID) bool { return !former.Counts(id, c.Server(id).Proven()) }
	switch {
	case r.HasWriteOff():
		return c.Version
	case slices.ContainsFunc(r.Last().Owners[:], isNew):
		return r.FloorAt
	}
	return r.HeldFrom
}

// HasWriteOff reports whether a salvage has done without some of the route's owners since its floor.
func (r *Route) HasWriteOff() bool {
	return slices.ContainsFunc(r.Windows, func(w Window) bool { return slices.Contains(w.WrittenOff[:], true) })
}
