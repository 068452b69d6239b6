package config

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Reach

// Reach says how far a server's change log has come. It is durable evidence for the disk check.
type Reach struct {
	Server ServerID
	Log    record.Position
}

// Proven returns the version since which the server's disk is known to hold all that it has acknowledged.
// No vouch reaches behind it without an operator's word.
func (s *Server) Proven() Version { return max(s.Lost, s.Doubted) }

// Furthest returns the last position that the config has of the server's log.
func (s *Server) Furthest() record.Position {
	return record.Position{Run: s.Log.Run, Seq: max(s.Log.Seq, s.Reached)}
}

// Exhausts reports whether some servers are all the owners of w that have not lost their disks since, and are a quorum.
// They then hold every write that was acknowledged under w, even if one of them has gone back unseen: a second has it too.
func (c *Config) Exhausts(w *Window, among func(ServerID) bool) bool {
	left := 0
	for _, id := range w.Owners {
		if !w.Counts(id, c.Server(id).Lost) {
			continue
		}
		if !among(id) {
			return false
		}
		left++
	}
	return left >= w.Quorum()
}

// Pulls reports whether a pull that has fenced and read the voters has all that was acknowledged under the windows (rules 5 and 8).
func (c *Config) Pulls(windows []Window, voters []Voter) bool {
	// c says nothing of the disk of a boot that it does not have yet.
	heard := func(id ServerID) bool {
		return slices.ContainsFunc(voters, func(v Voter) bool { return v.Server == id && v.Since <= c.Server(id).Boot })
	}
	return !slices.ContainsFunc(windows, func(w Window) bool { return w.Votes(voters) < w.Quorum() && !c.Exhausts(&w, heard) })
}

// reach copies the list of servers once, however many have moved on.
func (e *editor) reach(all []Reach) error {
	if len(all) > 0 {
		e.servers = slices.Clone(e.servers)
	}
	return each(all, func(r Reach) error {
		old := e.Server(r.Server)
		if old != nil && old.Log.Run == r.Log.Run {
			s := *old
			s.Reached = max(s.Reached, r.Log.Seq)
			e.servers[s.ID-1] = &s
		}
		return require(old != nil, "no such server")
	})
}
