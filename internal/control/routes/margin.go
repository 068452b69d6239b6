package routes

import (
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// Margin returns how many more servers may fail without the loss of any of a route's records, and so of its small files and of the
// way to its blobs. It is -1 if they cannot be read now. It needs what CountAwaited does.
func Margin(s *api.Status, c *config.Config, r *config.Route, unpulled []config.ServerID) int {
	alive := func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }
	whole := func(id config.ServerID) bool {
		return alive(id) && !s.Servers[id-1].MissesFiles() && !slices.Contains(unpulled, id)
	}
	if !canServe(c, r, alive) {
		return -1
	}
	// However many owners have missed something, two of the three acknowledged each record.
	return max(copies(c, r, whole)-1, copies(c, r, alive)-config.Quorum, 0)
}

// OpsOf returns a route's traffic by the owners that are up. The last report of one that is down says nothing of the present.
func (t *Tracker) OpsOf(r *config.Route, isUp func(config.ServerID) bool) (ops float64) {
	t.loads.mu.Lock()
	defer t.loads.mu.Unlock()
	for _, reading := range t.loads.readings[r.ID] {
		if r.Last().Owners.Has(reading.server) && isUp(reading.server) {
			ops = max(ops, reading.Ops)
		}
	}
	return ops
}
