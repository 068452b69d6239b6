package core

import (
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// acquaintance is how many servers each server has in its config. One that is cut off counts "most servers" among those.
type acquaintance struct {
	atFirst atomic.Int64 // how many there were when the term began
	counts  sync.Map     // of int, by config.ServerID
}

// HearConfig notes a report from one of c's servers.
func (t *Term) HearConfig(c *config.Config, from wire.Sender) {
	if n := c.ServerCount(); from.Config >= c.Server(config.ServerID(n)).Boot && n > t.Knows(from.Server) {
		t.acquainted.counts.Store(from.Server, n)
	}
}

// Knows returns how many servers a server has heard of. It is taken to know all that joined before this term.
func (t *Term) Knows(id config.ServerID) int {
	stored, _ := t.acquainted.counts.Load(id)
	reported, _ := stored.(int)
	return max(reported, int(id), int(t.acquainted.atFirst.Load()))
}
