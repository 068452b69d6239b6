package config

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

// Upgrade is where a route stood when the cluster left format 1, which kept files' bytes on their route's owners.
// Those bytes stay where they were until they have been migrated into groups.
type Upgrade struct {
	At Version
	// Window was the last. Every version that format 1 chose belongs to it or to an earlier one.
	Window record.WindowNum
	// Owners are those of every window from the floor on. Two of them had each file's bytes.
	Owners []ServerID
}

// OldHolders returns the servers that may still have bytes of a route in format 1.
func (c *Config) OldHolders(r *Route) []ServerID {
	if r.Upgrade == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Upgrade.Owners), func(id ServerID) bool { return !c.Server(id).HoldsOld })
}

// leaveFormat1 notes who holds the bytes of each route. A new cluster has none.
func (e *editor) leaveFormat1() error {
	holders := make([]bool, len(e.servers)+1)
	err := each(e.routes.Keys(), func(id RouteID) error {
		return e.editRoute(id, func(r *Route) error {
			r.Upgrade = &Upgrade{At: e.Version, Window: r.Last().Num, Owners: OwnersOf(r.Windows)}
			for _, id := range r.Upgrade.Owners {
				holders[id] = true
			}
			return nil
		})
	})
	for _, s := range e.servers {
		if holders[s.ID] {
			holder := *s
			holder.HoldsOld = true
			e.setServer(&holder)
		}
	}
	return err
}

func (e *editor) migrated(id ServerID) error {
	return e.editServer(id, func(s *Server) { s.HoldsOld = false })
}

func (c *Config) checkUpgrade(u *Upgrade) error {
	if u == nil {
		return nil
	}
	return each(u.Owners, func(id ServerID) error { return require(c.Server(id) != nil, "no such server") })
}
