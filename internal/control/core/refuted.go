package core

import (
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// refuted returns the servers whose disks a report shows to have gone back, though the config does not say so yet.
func (d *Draft) refuted() (ids []config.ServerID) {
	for keeper := range d.Config.Servers() {
		b, _ := d.Term.Heartbeats.Last(keeper)
		for _, stamp := range b.Refuting {
			if s := d.Config.Server(stamp.Server); s != nil && s.Refutes(stamp.Boot, stamp.Log) && !slices.Contains(ids, s.ID) {
				ids = append(ids, s.ID)
			}
		}
	}
	return ids
}

// NoteRefutations puts them in the config, which outlasts the keepers' processes and this controller.
func (d *Draft) NoteRefutations() { d.Delta.Refute = d.refuted() }

// KnowsRefutations reports whether the config has all that the servers which are up hold against a boot in doubt.
func (d *Draft) KnowsRefutations(doubted config.Version) bool {
	for s := range d.Config.Servers() {
		b, reported := d.Term.Heartbeats.Last(s)
		if d.Health[s.ID] != place.Down && (!reported || b.Furthest.Config < doubted) {
			return false
		}
	}
	return len(d.refuted()) == 0
}
