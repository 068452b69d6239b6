package ledger

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

// quorumFormat is the first format whose members all keep to canShow. A member of format 4 shows a version after two receipts.
const quorumFormat = format.Five

// canShow reports whether enough voters have noted a version for it to be shown: half of them by weight, or all
// that stand outside one host. Half is enough because canStart needs more than half. So the config still changes
// without one of two equal zones, or without a zone and one more of six servers.
func canShow(voters []*config.Server, noted func(*config.Server) bool) bool {
	return config.Weigh(voters, noted) >= 0 || onOneOfSeveralHosts(voters, not(noted))
}

// canStart reports whether the voters that answer include one of every set that canShow accepts.
func canStart(voters []*config.Server, answers func(*config.Server) bool) bool {
	return !canShow(voters, not(answers))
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
