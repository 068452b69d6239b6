package config

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// Redeploy is the latest rolling restart. It holds all that is needed to resume it.
type Redeploy struct {
	// Driver is the token of the one command that may carry it on, and Operator says where that runs.
	Driver   uint64
	Operator string
	Turns    []Turn // one for each server that the cluster had when it began
	Ended    bool
	// StandIn is a group without the servers that are resting. It stays open while they are.
	StandIn record.GroupID `msg:",omitempty"`
}

// Turn is one server's part in a redeploy.
type Turn struct {
	Server ServerID
	Stage  Stage
	// Stopped is the last boot that was cleared to stop, or 0. A later boot is the restart.
	Stopped Version
	// Excused says that the server acknowledges no copies while it is resting. Setting it begins an epoch of each of its groups.
	Excused bool `msg:",omitempty"`
	// Machine is where the command that stops the boot Stopped was begun. Only a driver there can see whether it still runs.
	Machine string `msg:",omitempty"`
}

// Stage is how far a turn has come.
type Stage uint8

// The stages. A restart that fails goes back to Lent, and a loan that is called off goes back to Waiting.
const (
	Waiting  Stage = iota
	Lent           // its routes are lent out, and it is given no others
	Stopping       // that, and it may be stopped
	Restarted
	Skipped // it was down, and owned nothing, had stand-ins or was being replaced
)

// Resting reports whether the server is to be kept out of new windows.
func (t Turn) Resting() bool { return t.Stage == Lent || t.Stage == Stopping }

// Excused returns the servers that a redeploy may be about to stop, so that no blob may rest on their copies.
func (c *Config) Excused() (servers []ServerID) {
	if c.Redeploy == nil || c.Redeploy.Ended {
		return nil
	}
	for _, t := range c.Redeploy.Turns {
		if t.Excused && t.Resting() {
			servers = append(servers, t.Server)
		}
	}
	return servers
}

func (e *editor) redeploy(r *Redeploy) error {
	if r == nil {
		return nil
	}
	before := e.Excused()
	e.Redeploy = r
	newly := slices.DeleteFunc(e.Excused(), func(id ServerID) bool { return slices.Contains(before, id) })
	var groups []record.GroupID
	for g := range e.Groups() {
		if slices.ContainsFunc(newly, g.HasHolder) {
			groups = append(groups, g.ID)
		}
	}
	return cmp.Or(e.checkRedeploy(r), each(groups, e.renewGroup))
}

func (c *Config) checkRedeploy(r *Redeploy) error {
	if r == nil {
		return nil
	}
	return each(r.Turns, func(t Turn) error {
		return require(c.Server(t.Server) != nil && t.Stage <= Skipped, "no such server or stage")
	})
}
