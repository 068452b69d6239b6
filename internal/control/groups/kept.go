package groups

import (
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// keptForWrites returns the room that a move of a group must leave on each server, if nobody has ordered it.
// A group that the next failure would lose may take all that there is.
func (m *slotMover) keptForWrites(g Group) place.Rooms {
	if g.margin(func(id config.ServerID) bool { return m.Health[id] == place.Up }) <= 0 {
		return nil
	}
	if m.kept == nil {
		for _, space := range m.space {
			m.kept = append(m.kept, float64(space.KeptForWrites()))
		}
	}
	return m.kept
}
