package routes

import (
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// releaseOldHolders lets go of the servers whose bytes in format 1 no file needs any more.
// A server drops a file's old bytes only once no record that can win names them, so one that has none left is done.
func (d *Draft) releaseOldHolders() {
	for s := range d.Config.Servers() {
		if !s.HoldsOld {
			continue
		}
		beat, reported := d.Term.Heartbeats.Last(s)
		if reported && beat.Old == nil || d.canDoWithout(s) {
			d.Delta.Migrated = append(d.Delta.Migrated, s.ID)
		}
	}
}

// canDoWithout reports whether an old holder is gone for good, and either a salvage has given it up or
// all the others of its routes are done. Every file was on two of them, so each has then been migrated.
func (d *Draft) canDoWithout(s *config.Server) bool {
	if d.Health[s.ID] != place.Down {
		return false
	}
	if s.Leaves == 0 && d.Elapsed-d.Term.Servers[s.ID].DownSince < d.Config.Settings.ReplaceAfter {
		return false
	}
	if salvaged := s.Leaves != 0 && s.Lost == s.Boot; salvaged {
		return true
	}
	for r := range d.Config.Routes() {
		if r.Upgrade == nil || !slices.Contains(r.Upgrade.Owners, s.ID) {
			continue
		}
		for _, id := range r.Upgrade.Owners {
			// One that has lost its disk is done without having migrated anything.
			if other := d.Config.Server(id); other != s && (other.HoldsOld || other.Lost > r.Upgrade.At) {
				return false
			}
		}
	}
	return true
}
