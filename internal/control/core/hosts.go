package core

import (
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// UnknownHosts returns, in order, the hosts that running servers have lately served and would refuse in format 5.
func (t *Term) UnknownHosts(c *config.Config) (hosts []string) {
	health := *t.Health.Load()
	for s := range c.Servers() {
		b, _ := t.Heartbeats.Last(s)
		if DescribeHealth(health, s.ID) != api.Down {
			hosts = append(hosts, b.UnknownHosts...)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
