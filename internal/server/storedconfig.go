package server

import (
	"fmt"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

const (
	snapshotName = "config/snapshot"
	deltaPrefix  = "config/delta/"
	noteName     = "config/note"
	// A snapshot replaces the deltas once they outweigh it, so storing the config costs in proportion to its changes.
	// Each delta weighs at least deltaWeight, for the time that it takes to apply at a restart.
	deltaWeight   = 256
	leastSnapshot = 64 << 10
)

// storedConfig is this server's durable copy of the config: a snapshot, and the deltas that follow it.
type storedConfig struct {
	store                  *records.Store
	snapshot, latest       config.Version
	snapshotSize, deltaSum int
	// slack, from 1 to 2, differs among servers, so that a route's owners do not all write a snapshot at one instant.
	slack float64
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

// saveDeltas stores the deltas that follow the latest. After a failure it may be called again with the same.
func (s *storedConfig) saveDeltas(deltas [][]byte) error {
	values, weight := make([]records.Value, len(deltas)), 0
	for i, delta := range deltas {
		values[i] = records.Value{Name: deltaName(s.latest + 1 + config.Version(i)), Data: delta}
		weight += len(delta) + deltaWeight
	}
	if err := s.store.Submit(records.Batch{Values: values}).Wait(); err != nil {
		return err
	}
	s.latest, s.deltaSum = s.latest+config.Version(len(deltas)), s.deltaSum+weight
	return nil
}

// compact replaces the deltas by a snapshot of cfg, to which they lead, if that is due.
func (s *storedConfig) compact(cfg *config.Config) error {
	if float64(s.deltaSum) <= s.slack*float64(max(s.snapshotSize, leastSnapshot)) {
		return nil
	}
	return s.saveSnapshot(cfg)
}

func (s *storedConfig) saveSnapshot(cfg *config.Config) error {
	encoded := cfg.Encode()
	values := []records.Value{{Name: snapshotName, Data: encoded}}
	for v := s.snapshot + 1; v <= s.latest; v++ {
		values = append(values, records.Value{Name: deltaName(v)})
	}
	if err := s.store.Submit(records.Batch{Values: values}).Wait(); err != nil {
		return err
	}
	s.snapshot, s.latest, s.snapshotSize, s.deltaSum = cfg.Version, cfg.Version, len(encoded), 0
	return nil
}

// openReceiptBook returns what this server has noted for the control members.
func openReceiptBook(rt env.Runtime, name string, store *records.Store) (*feed.ReceiptBook, error) {
	values, err := store.Values(noteName)
	if err != nil {
		return nil, fmt.Errorf("loading the control members' receipt: %w", err)
	}
	var saved []byte
	if len(values) > 0 {
		saved = values[0].Data
	}
	return feed.NewReceiptBook(rt, name, saved, func(b []byte) error {
		return store.Submit(records.Batch{Values: []records.Value{{Name: noteName, Data: b}}}).Wait()
	})
}
