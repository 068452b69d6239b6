package config

import "slices"

// Names reports whether a server is in any of the route's windows, from the floor to the last one planned.
func (r *Route) Names(id ServerID) bool {
	return slices.ContainsFunc(r.Windows, func(w Window) bool { return w.Owners.Has(id) }) ||
		slices.ContainsFunc(r.Planned, func(p Planned) bool { return p.Owners.Has(id) })
}
