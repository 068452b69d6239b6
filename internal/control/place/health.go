package place

import (
	"baton.example/baton/internal/proto/config"
)

// Health says whether the controller hears from a server.
type Health uint8

// The states of a server.
const (
	Unknown Health = iota // the term is too young to tell
	Up
	Down // dead, paused or cut off
	// Resting is only in placement's view. A redeploy has the server, which can take nothing now and will soon be back.
	Resting
)

// Healths is indexed by server id.
type Healths []Health

// CountUp counts the owners that are up.
func (h Healths) CountUp(owners config.Owners) (n int) {
	for _, id := range owners {
		if h[id] == Up {
			n++
		}
	}
	return n
}
