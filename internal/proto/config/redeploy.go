package config

import "cmp"

// RedeployPlan is the plan of a redeploy's hand-backs. It has no Plan, so it cannot be cancelled or forgotten.
const RedeployPlan PlanID = 1<<64 - 1

// Redeploy is the latest rolling restart. It holds all that is needed to resume it, and only the controller reads it.
type Redeploy struct {
	// Driver is the token of the one command that may carry it on, and Operator says where that runs.
	Driver   uint64
	Operator string
	Turns    []Turn // one for each server that the cluster had when it began
	Ended    bool
}

// Turn is one server's part in a redeploy.
type Turn struct {
	Server ServerID
	Stage  Stage
	// Stopped is the last boot that was cleared to stop, or 0. A later boot is the restart.
	Stopped Version
}

// Stage is how far a turn has come.
type Stage uint8

// The stages. A restart that fails goes back to Lent, and a loan that is called off goes back to Waiting.
const (
	Waiting  Stage = iota
	Lent           // its routes are lent out, and it is given no others
	Stopping       // that, and it may be stopped
	Restarted
	Skipped // it owned nothing, and was down or drained
)

// Resting reports whether the server is to be kept out of new windows.
func (t Turn) Resting() bool { return t.Stage == Lent || t.Stage == Stopping }

func (e *editor) redeploy(r *Redeploy) error {
	e.Redeploy = cmp.Or(r, e.Redeploy)
	return e.checkRedeploy(r)
}

func (c *Config) checkRedeploy(r *Redeploy) error {
	if r == nil {
		return nil
	}
	return each(r.Turns, func(t Turn) error {
		return require(c.Server(t.Server) != nil && t.Stage <= Skipped, "no such server or stage")
	})
}
