package routes

import (
	"slices"

	"baton.example/baton/internal/proto/config"
)

// Unpulled returns the owners of a route's last window that have restarted, and are not known to have pulled it since.
// They answer no request (rule 8), although the others may have settled the window. Any task may call it.
func (t *Tracker) Unpulled(c *config.Config, r *config.Route) (ids []config.ServerID) {
	for _, id := range r.Last().Owners {
		if boot := c.Server(id).Boot; r.OwnedBefore(id, boot) && !t.progress.hasPulledSince(r, id, boot) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Unpulled is the Tracker's.
func (d *Draft) Unpulled(r *config.Route) []config.ServerID { return d.tracker.Unpulled(d.Config, r) }

// hasPulledSince goes only by windows that were fixed after the boot, since no earlier process can have reported on those.
func (p *progress) hasPulledSince(r *config.Route, id config.ServerID, boot config.Version) bool {
	if r.Window(r.AllPulled).Counts(id, boot) {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.windows[r.ID], func(t windowProgress) bool {
		w := r.Window(t.window)
		return w != nil && w.Counts(id, boot) && t.pulled[slices.Index(w.Owners[:], id)]
	})
}
