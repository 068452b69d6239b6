package control

import (
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
)

const (
	// reachEvery is how often the config takes note of the logs whose records have changed.
	reachEvery = 5 * time.Second
	// reachPerServer stretches that in a large cluster, where every server gets and stores an entry for each of the others.
	reachPerServer = 50 * time.Millisecond
)

// noteReaches puts in the config how far the servers' logs have come. So the disk check knows a backup for what it is,
// even once every process that saw the log go further has ended.
func (t *controller) noteReaches(d *core.Draft) {
	every := max(reachEvery, reachPerServer*time.Duration(d.Config.ServerCount()))
	if d.Elapsed-t.reached < every {
		return
	}
	for s := range d.Config.Servers() {
		if b, reported := t.Heartbeats.Last(s); reported && b.Changed > s.Furthest().Seq {
			d.Delta.Reached = append(d.Delta.Reached, config.Reach{Server: s.ID, Log: b.Furthest.Log})
			t.reached = d.Elapsed
		}
	}
}
