package config

import (
	"cmp"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// SettledAtFormat is the format from which a route knows when its windows settled.
const SettledAtFormat format.Level = 4

// TombstonesSince returns a time from which a window's owners are sent every tombstone. They get none from before the floor
// under which they pull. The floor counts from its settling, since the old owners may be fenced before or after its start.
// If the former floor is not known, the present one stands in for it.
func (r *Route) TombstonesSince(n record.WindowNum) Time {
	if unknown := r.FormerFloor == 0 && r.Floor() > 1; n > r.Floor() || unknown {
		return r.floorSince()
	}
	return r.FormerFloor
}

func (r *Route) floorSince() Time { return cmp.Or(r.FloorSince, r.Windows[0].Start) }
