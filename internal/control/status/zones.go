package status

import (
	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
)

// zones tells the routes that the loss of one zone would stop needlessly.
type zones struct {
	of []string // by server
	// wanted is how many a route can span, on the servers that are not leaving.
	wanted int
}

func zonesOf(c *config.Config) zones {
	of, staying := make([]string, c.ServerCount()+1), map[string]bool{}
	for server := range c.Servers() {
		of[server.ID] = server.ZoneKey()
		if server.Leaves == 0 {
			staying[of[server.ID]] = true
		}
	}
	return zones{of, min(len(staying), len(config.Owners{}))}
}

// crowded reports whether a route's owners, once its plans have run, span fewer zones than they could.
func (z zones) crowded(r *config.Route) bool {
	owners := core.OwnersAt(r, core.EndOfTime)
	a, b, c := z.of[owners[0]], z.of[owners[1]], z.of[owners[2]]
	return 1+core.OneIf(b != a)+core.OneIf(c != a && c != b) < z.wanted
}
