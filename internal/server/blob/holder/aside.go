package holder

import (
	"slices"

	"baton.example/baton/internal/proto/config"
)

// isAside reports whether this server must keep the pieces of a group that has left it (rule D4). If its disk was rolled back,
// the members' may have been too. So it waits until they have shown up with one fault at most, or have completed an epoch since.
func (h *Holder) isAside(cfg *config.Config, c *config.Group) bool {
	if config.Version(c.Complete) > cfg.Server(h.Peers.Self).Lost {
		return false
	}
	doubtful := slices.DeleteFunc(c.Members(), func(id config.ServerID) bool {
		return h.Peers.HasShownUp(cfg, id) && !slices.Contains(c.Faults(), id)
	})
	return len(doubtful) > 1
}
