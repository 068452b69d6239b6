package config

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/format"
)

func (e *editor) editServer(id ServerID, edit func(*Server)) error {
	old := e.Server(id)
	if old == nil {
		return errors.New("no such server")
	}
	s := *old
	edit(&s)
	e.setServer(&s)
	return nil
}

func (e *editor) leave(l Leaving) error {
	return e.editServer(l.Server, func(s *Server) { s.Leaves = l.At })
}

// giveUp is a boot that failed the disk check, of a process that does not exist. So whatever disk the server comes
// back with, no vouch makes it count for a window fixed until now.
func (e *editor) giveUp(id ServerID) error {
	return e.editServer(id, func(s *Server) {
		s.Boot, s.Lost, s.HasStrays = e.Version, e.Version, false
		s.GivenUp = e.Format >= format.Five
	})
}

func (e *editor) writeOff(w WriteOff) error {
	return e.editRoute(w.Route, func(r *Route) error {
		if w.Window < r.AllPulled || w.Window > r.Last().Num {
			return errors.New("no such window, or all three owners of a later one have pulled")
		}
		// The owners that settled a later window may be the lost ones. Consulting more windows is always safe.
		r.Opened, r.Settled = max(r.Opened, r.Settled), r.AllPulled
		r.Windows = slices.Clone(r.Windows)
		window := r.Window(w.Window)
		for place, id := range window.Owners {
			window.WrittenOff[place] = !window.Counts(id, e.Server(id).Lost)
			if window.WrittenOff[place] {
				s := *e.Server(id)
				s.WrittenOff = true
				if e.Format >= SalvagedAtFormat {
					s.SalvagedAt = e.Version
				}
				e.setServer(&s)
			}
		}
		return require(window.Quorum() < Quorum, "two of its owners can still count")
	})
}
