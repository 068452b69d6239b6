package ledger

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

// quorumFormat is the first format whose members all keep to canShow. A stopped cluster of format 4 may have shown
// a version after two receipts.
const quorumFormat = format.Five

// electorate is the servers that note the version after a config.
type electorate struct {
	voters []*config.Server
	// staying leaves out those that a redeploy may have stopped. It is nil if there are none.
	staying []*config.Server
}

func electorateOf(c *config.Config) electorate {
	e := electorate{voters: c.Voters()}
	// A stopped cluster of format 5 has shown no version on the word of those alone.
	if excused := c.Excused(); len(excused) > 0 && c.Format >= format.Six {
		e.staying = slices.DeleteFunc(slices.Clone(e.voters), func(s *config.Server) bool { return slices.Contains(excused, s.ID) })
	}
	return e
}

// canShow reports whether enough voters have noted a version for it to be shown: half of them by weight, or all
// that stand outside one host. Half is enough because canStart needs more than half. So the config still changes
// without one of two equal zones, or without a zone and one more of six servers.
// During a redeploy most of the staying voters are enough too, so a stopped server is no fault.
func (e electorate) canShow(noted func(*config.Server) bool) bool {
	return config.Weigh(e.voters, noted) >= 0 || onOneOfSeveralHosts(e.voters, not(noted)) || config.Weigh(e.staying, noted) > 0
}

// canStart reports whether the voters that answer include one of every set that canShow accepts.
func (e electorate) canStart(answers func(*config.Server) bool) bool {
	return !e.canShow(not(answers))
}

func not(in func(*config.Server) bool) func(*config.Server) bool {
	return func(s *config.Server) bool { return !in(s) }
}

// onOneOfSeveralHosts reports whether the servers are on several hosts, and those that are in are all on one.
func onOneOfSeveralHosts(servers []*config.Server, in func(*config.Server) bool) bool {
	all, some := map[string]bool{}, map[string]bool{}
	for _, s := range servers {
		all[s.Host()] = true
		if in(s) {
			some[s.Host()] = true
		}
	}
	return len(all) > 1 && len(some) <= 1
}
