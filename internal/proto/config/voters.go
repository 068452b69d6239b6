package config

import "slices"

// Voters returns the servers that count towards "most servers", in order of id: those that a group needs, and that are not being drained.
// A dead server that has been replaced stays in the config for ever. While there is no group, all that are not being drained count.
func (c *Config) Voters() []*Server {
	staying := slices.DeleteFunc(slices.Collect(c.Servers()), func(s *Server) bool { return s.Leaves != 0 })
	holds := map[ServerID]bool{}
	for g := range c.Groups() {
		for _, id := range g.Holders {
			holds[id] = true
		}
	}
	if holders := slices.DeleteFunc(slices.Clone(staying), func(s *Server) bool { return !holds[s.ID] }); len(holders) > 0 {
		return holders
	}
	return staying
}
