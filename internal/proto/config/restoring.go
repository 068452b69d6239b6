package config

import "slices"

// Restoring reports whether the route has a window that a salvage has left with no owner. Its records then come from backups,
// and any of them may seem to be missing until a later window is complete.
func (r *Route) Restoring() bool {
	return slices.ContainsFunc(r.Windows, func(w Window) bool { return w.Quorum() == 0 })
}
