package config

import (
	"slices"

	"baton.example/baton/internal/proto/format"
)

//msgp:vartuple Strays

// StraysFormat is the format from which the config has Server.HasStrays.
const StraysFormat format.Level = 4

// Strays sets a server's HasStrays.
type Strays struct {
	Server ServerID
	Has    bool
}

// LeavesAfterSalvage reports whether a server takes no routes, and a salvage may have done without it.
func (c *Config) LeavesAfterSalvage(s *Server) bool { return s.Leaves != 0 && c.MayBeSalvaged(s) }

// MayBeSalvaged reports whether a salvage may have done without a server.
func (c *Config) MayBeSalvaged(s *Server) bool {
	return s.WrittenOff || s.Lost != 0 && slices.ContainsFunc(slices.Collect(c.Groups()), func(g *Group) bool { return g.Salvaged })
}

func (e *editor) noteStrays(strays Strays) error {
	return e.editServer(strays.Server, func(s *Server) { s.HasStrays = strays.Has })
}
