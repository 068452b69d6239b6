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
	if err := m.write((&config.Delta{Format: next, Cluster: m.newClusterID(next)}).Encode()); err != nil {
		m.note(err)
		return
	}
	m.opts.Log.Info("every process speaks a newer format, so the cluster now uses it", "format", next)
}

// adoptSettings writes those that an older format could not hold. It goes by the config, since a write that failed may have raised the format.
func (t *controller) adoptSettings() {
	if t.adopted == t.Config.Format || !t.current() {
		return
	}
	if err := t.member.adoptConfig(); err != nil {
		t.member.note(err)
		return
	}
	t.adopted = t.Config.Format
}

// newClusterID returns the id that the cluster takes as it reaches a level, or zero if it takes none.
func (m *Member) newClusterID(level format.Level) config.ClusterID {
	if level < 3 || !m.Config().Cluster.IsZero() {
		return config.ClusterID{}
	}
	return config.ClusterID{Random: m.rt.Uint64() | 1, Upgraded: m.Config().Version > 0}
}
