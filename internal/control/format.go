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
	if !t.allSpeak(next) || !t.current() {
		return
	}
	if err := m.write(m.riseTo(next).Encode()); err != nil {
		m.note(err)
		return
	}
	m.opts.Log.Info("every process speaks a newer format, so the cluster now uses it", "format", next)
}

func (t *controller) allSpeak(level format.Level) bool {
	return t.member.opts.Ledger.CommonFormat() >= level &&
		t.everyServer(func(s *config.Server) bool { return s.Formats.Newest >= level })
}

// declareEncrypted lets servers accept SSE-S3, and has plain folders refused from then on.
// It waits for a first server, since the servers may run with --plain where the members do not.
func (t *controller) declareEncrypted() {
	if t.Config.Encrypted || t.Config.ServerCount() == 0 {
		return
	}
	m := t.member
	if plain, allAnswered := m.opts.Ledger.PlainMembers(); len(plain) > 0 || !allAnswered {
		return
	}
	if !t.current() || !t.everyServer(func(s *config.Server) bool { return s.Encryption != config.Plain }) {
		return
	}
	if err := m.write((&config.Delta{Encrypted: true}).Encode()); err != nil {
		m.note(err)
		return
	}
	m.opts.Log.Info("every folder is encrypted, so the cluster now accepts SSE-S3")
}

func (t *controller) everyServer(passes func(*config.Server) bool) bool {
	health := *t.Health.Load()
	for s := range t.Config.Servers() {
		// The config keeps for ever the servers that have been drained and switched off.
		gone := s.Leaves != 0 && int(s.ID) < len(health) && health[s.ID] == place.Down && !t.Needs(s.ID)
		if !passes(s) && !gone {
			return false
		}
	}
	return true
}

// riseTo returns the change that takes the cluster to a level. A cluster that has no id yet gets one with it.
func (m *Member) riseTo(level format.Level) *config.Delta {
	delta := &config.Delta{Format: level}
	if c := m.Config(); c.Cluster.IsZero() {
		delta.Cluster = config.ClusterID{Random: m.rt.Uint64() | 1, Upgraded: c.Version > 0}
	}
	return delta
}
