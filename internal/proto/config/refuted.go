package config

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// A disk passes its check, in doubt, if no server that knows better answers in time. Such a server may refute it later.

// Refutes reports whether a position that an earlier boot has shown proves that the server's disk went back before a doubted boot,
// and the config does not say so yet.
func (s *Server) Refutes(boot Version, shown record.Position) bool {
	return s.Lost <= boot && slices.ContainsFunc(s.Doubts, func(d DoubtedBoot) bool { return max(boot, s.Refuted) < d.Boot && shown.Seq > d.Log })
}

// LacksWritesOf reports whether the server counts for a window that its disk is known to have lost writes of.
func (s *Server) LacksWritesOf(w *Window) bool {
	return w.Counts(s.ID, s.Lost) && !w.Counts(s.ID, s.Refuted)
}

// MustBootAsLost reports whether a server has been refuted, and some route has not completed since.
func (c *Config) MustBootAsLost(s *Server) bool {
	if s.Refuted <= s.Lost {
		return false
	}
	for r := range c.Routes() {
		if slices.ContainsFunc(r.Windows, func(w Window) bool { return s.LacksWritesOf(&w) }) {
			return true
		}
	}
	return false
}

func (e *editor) refute(id ServerID) error {
	return cmp.Or(e.editServer(id, func(s *Server) { s.Refuted = s.Doubted }), require(e.Format >= format.Six, "that needs format 6"))
}
