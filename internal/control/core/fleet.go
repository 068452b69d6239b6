package core

import (
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// DescribeFleet returns what every server is told about the others.
func (t *Term) DescribeFleet(health place.Healths) (fleet wire.Fleet) {
	takers, space := 0, t.Heartbeats.Spaces(t.Config.ServerCount())
	fleet.Short = ShortOfRoom(t.Config, health, space)
	for s := range t.Config.Servers() {
		if s.Leaves != 0 {
			continue
		}
		fleet.Unjudged = fleet.Unjudged || health[s.ID] == place.Unknown
		if health[s.ID] == place.Down {
			fleet.Down = append(fleet.Down, s.ID)
			continue
		}
		takers += OneIf(!space[s.ID].MayRefuse())
		if b, _ := t.Heartbeats.Last(s); isCramped(&b.Report) {
			fleet.Cramped = append(fleet.Cramped, s.ID)
		}
	}
	if takers < config.Quorum {
		fleet.Cramped = nil // the records' room is all that is left
	}
	return fleet
}

// isCramped reports whether a server's records take more of its first disk than they have left, and its other disks have more room.
// What is left must last for the records of all the files that those can take.
func isCramped(r *wire.Report) bool {
	return len(r.Disks) > 1 && r.Usage.Room() < r.Usage.Used && SpaceOf(r.Disks[1:]).Room > max(r.Usage.Room(), 0)
}
