package groups

import (
	"slices"

	"baton.example/baton/internal/proto/config"
)

// openSet follows which servers the groups that take new blobs all depend on. Its zero value has no group.
type openSet struct {
	any   bool
	vital []config.ServerID // without any one of these, no group has a quorum
}

// add passes over a group that is closed, or has no quorum of holders that answer.
func (s *openSet) add(g *config.Group, answers func(config.ServerID) bool) {
	holders := slices.DeleteFunc(slices.Clone(g.Holders[:config.Copies]), func(id config.ServerID) bool { return !answers(id) })
	if g.Closed || len(holders) < config.Quorum {
		return
	}
	if !s.any {
		s.any, s.vital = true, holders
	}
	s.vital = slices.DeleteFunc(s.vital, func(id config.ServerID) bool { return len(holders) > config.Quorum || !slices.Contains(holders, id) })
}

func (s *openSet) outlastsAFault() bool { return s.any && len(s.vital) == 0 }

// OutlastAFault reports whether new blobs would have an open group if any one more of the servers that answer failed.
func OutlastAFault(c *config.Config, answers func(config.ServerID) bool) bool {
	var open openSet
	for g := range c.Groups() {
		open.add(g, answers)
	}
	return open.outlastsAFault()
}
