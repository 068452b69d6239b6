package place

import (
	"math"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// Rooms holds, by server id, how many more live bytes each server can take.
type Rooms []float64

// UnlimitedRooms returns rooms for ids below the given number.
func UnlimitedRooms(servers int) Rooms { return slices.Repeat(Rooms{math.Inf(1)}, servers) }

// Need is what a route's new owners must find room for. Its zero value is a route that brings no bytes.
type Need struct {
	Bytes   float64
	Keepers []config.ServerID // their rooms allow for it already
	// Leave, unless it is nil, is the room that each server must have left once it has taken the bytes.
	Leave Rooms
}

// CostTo returns how much of a server's room the item would take.
func (c Need) CostTo(id config.ServerID) float64 {
	if slices.Contains(c.Keepers, id) {
		return 0
	}
	return c.Bytes
}

// Fits reports whether a server could take the bytes, and new files after it.
func (r Rooms) Fits(id config.ServerID, c Need) bool {
	cost := c.CostTo(id)
	if cost > 0 && c.Leave != nil {
		cost += c.Leave[id]
	}
	return r[id] > cost
}

// Lacking returns a server of next, but not of old, that cannot take the bytes, or 0.
func (r Rooms) Lacking(old, next config.Owners, c Need) config.ServerID {
	for _, id := range next {
		if !old.Has(id) && !r.Fits(id, c) {
			return id
		}
	}
	return 0
}

// Take counts the bytes against the servers that are in next and not in old. The old owners get nothing back,
// since they keep their copies until the new window is complete.
func (r Rooms) Take(old, next config.Owners, c Need) {
	for _, id := range next {
		if !old.Has(id) {
			r[id] -= c.CostTo(id)
		}
	}
}

// Suffice reports whether two of the servers, present owners or not, could hold the bytes and take new files.
func (r Rooms) Suffice(servers []config.ServerID, c Need) bool {
	found := 0
	for _, id := range servers {
		if r.Fits(id, c) {
			found++
		}
		if found == config.Quorum {
			return true
		}
	}
	return false
}
