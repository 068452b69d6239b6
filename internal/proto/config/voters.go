package config

import "slices"

// Voters returns the servers that count towards "most servers", in order of id. It leaves out those that are being drained, and those
// that groups have given up and that hold no slot: a dead server that has been replaced stays in the config for ever.
func (c *Config) Voters() []*Server {
	holds, givenUp := map[ServerID]bool{}, map[ServerID]bool{}
	for g := range c.Groups() {
		for _, id := range g.Holders {
			holds[id] = true
		}
		for _, id := range slices.Concat(g.GivenUp, g.Unheard) {
			givenUp[id] = true
		}
	}
	return slices.DeleteFunc(slices.Collect(c.Servers()), func(s *Server) bool { return s.Leaves != 0 || givenUp[s.ID] && !holds[s.ID] })
}
