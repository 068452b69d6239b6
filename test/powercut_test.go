package test

import (
	"log/slog"
	"time"

	"baton.example/baton/internal/sys/tip"
)

// powerCutLimit is how long a route with no dead owner may refuse after every machine has lost power.
const powerCutLimit = 30 * time.Second

// cutPower kills processes, and clears what their machines kept in memory.
func (c *cluster) cutPower(names ...string) {
	c.t.Helper()
	c.kill(names...)
	for _, name := range names {
		kept := tip.Open(c.Process(name).Dir, slog.New(slog.DiscardHandler))
		kept.Set(tip.Mark{})
		must(c.t, kept.Close())
	}
}
