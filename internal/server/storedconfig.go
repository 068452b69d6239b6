package server

import (
	"fmt"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/store"
)

const (
	snapshotName = "config/snapshot"
	deltaPrefix  = "config/delta/"
	// A snapshot replaces the deltas once they outweigh it, so storing the config costs in proportion to its changes.
	// Each delta weighs at least deltaWeight, for the time that it takes to apply at a restart.
	deltaWeight   = 256
	leastSnapshot = 64 << 10
)

// storedConfig is this server's durable copy of the config: a snapshot, and the deltas that follow it.
type storedConfig struct {
	store                  *store.Store
	snapshot, latest       config.Version
	snapshotSize, deltaSum int
}

func deltaName(v config.Version) string { return fmt.Sprintf("%s%016x", deltaPrefix, uint64(v)) }

func (s *storedConfig) load() (*config.Config, error) {
	cfg := &config.Config{}
	snapshots, err := s.store.Values(snapshotName)
	if err == nil && len(snapshots) > 0 {
		cfg, err = config.Decode(snapshots[0].Data)
		s.snapshotSize = len(snapshots[0].Data)
	}
	if err != nil {
		return nil, fmt.Errorf("loading the stored config: %w", err)
	}
	s.snapshot = cfg.Version
	deltas, err := s.store.Values(deltaPrefix)
	for i := 0; err == nil && i < len(deltas); i++ {
		if deltas[i].Name != deltaName(cfg.Version+1) {
			return nil, fmt.Errorf("loading the stored config: %s does not follow version %d", deltas[i].Name, cfg.Version)
		}
		cfg, _, err = cfg.Apply(deltas[i].Data)
		s.deltaSum += len(deltas[i].Data) + deltaWeight
	}
	if err != nil {
		return nil, fmt.Errorf("loading the stored config: %w", err)
	}
	s.latest = cfg.Version
	return cfg, nil
}

// saveDeltas stores the deltas that lead to cfg.
func (s *storedConfig) saveDeltas(cfg *config.Config, deltas [][]byte) error {
	values := make([]store.Value, len(deltas))
	for i, delta := range deltas {
		values[i] = store.Value{Name: deltaName(s.latest + 1 + config.Version(i)), Data: delta}
		s.deltaSum += len(delta) + deltaWeight
	}
	if s.deltaSum > max(s.snapshotSize, leastSnapshot) {
		return s.saveSnapshot(cfg)
	}
	s.latest = cfg.Version
	return s.store.Submit(store.Batch{Values: values}).Wait()
}

func (s *storedConfig) saveSnapshot(cfg *config.Config) error {
	values := []store.Value{{Name: snapshotName, Data: cfg.Encode()}}
	for v := s.snapshot + 1; v <= s.latest; v++ {
		values = append(values, store.Value{Name: deltaName(v)})
	}
	s.snapshot, s.latest, s.snapshotSize, s.deltaSum = cfg.Version, cfg.Version, len(values[0].Data), 0
	return s.store.Submit(store.Batch{Values: values}).Wait()
}
