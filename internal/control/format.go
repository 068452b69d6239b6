package control

import (
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

// raiseFormat takes the cluster to the next level, once every process speaks that.
// A server's boot is a config change too, so the ledger's compare-and-swap orders the two.
func (t *controller) raiseFormat() {
	m, next := t.member, t.Config.Format+1
	if m.opts.Ledger.CommonFormat() < next || !t.current() {
		return
	}
	health := *t.Health.Load()
	for s := range t.Config.Servers() {
		// The config keeps for ever the servers that have been drained and switched off.
		gone := s.Leaves != 0 && int(s.ID) < len(health) && health[s.ID] == place.Down && !t.Needs(s.ID)
		if s.Formats.Newest < next && !gone {
			return
		}
	}
	if err := m.write(m.riseTo(next).Encode()); err != nil {
		m.note(err)
		return
	}
	m.opts.Log.Info("every process speaks a newer format, so the cluster now uses it", "format", next)
}

// riseTo returns the change that takes the cluster to a level. A cluster that has no id yet gets one with it.
func (m *Member) riseTo(level format.Level) *config.Delta {
	delta := &config.Delta{Format: level}
	if c := m.Config(); c.Cluster.IsZero() {
		delta.Cluster = config.ClusterID{Random: m.rt.Uint64() | 1, Upgraded: c.Version > 0}
	}
	return delta
}
