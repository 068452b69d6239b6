package core

import (
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// stillAsking is for how long a server counts as waiting after it has asked to boot.
const stillAsking = 5 * time.Second

// AdmitsRestored notes that a server asks to boot with records from before the cluster was encrypted, and reports whether it may.
// Its boot ends SSE-S3. So the cluster must have been restored as a whole: most servers ask the same, and no other runs.
func (d *Draft) AdmitsRestored(id config.ServerID) bool {
	d.Term.Servers[id].restoredAt = d.Elapsed
	lead := 0
	for s := range d.Config.Servers() {
		switch at := d.Term.Servers[s.ID].restoredAt; {
		case s.Leaves != 0:
		case d.Health[s.ID] != place.Down:
			return false
		case at != 0 && d.Elapsed-at < stillAsking:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}
