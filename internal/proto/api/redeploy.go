package api

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// CommandRedeploy takes a RedeployStep, and answers with a RedeployState.
const CommandRedeploy = "redeploy"

// RedeployStep asks the controller to take a redeploy one step further. It is harmless to repeat.
type RedeployStep struct {
	Driver   uint64     `json:"driver"`
	Operator string     `json:"operator"`
	Machine  string     `json:"machine,omitempty"` // where the driver runs its commands
	Action   StepAction `json:"action"`
	Batch    int        `json:"batch,omitempty"` // the most servers in a batch; 0 for the default
	// Proofs name settled windows of which two owners have shown that they hold all that was written earlier.
	Proofs []config.Progress `json:"proofs,omitempty"`
	// Restarted and Failed say how the restarts of servers that were cleared to stop have ended.
	Restarted []config.ServerID `json:"restarted,omitempty"`
	Failed    []config.ServerID `json:"failed,omitempty"`
}

// StepAction is what a step may do, besides recording how restarts have ended.
type StepAction string

// The actions. All but the first two are only for the redeploy's driver.
const (
	StepClaim   StepAction = "claim" // become the driver of the unfinished redeploy, or else of a new one
	StepAbort   StepAction = "abort" // end the unfinished redeploy, and hand its loans back
	StepAdvance StepAction = "advance"
	StepHold    StepAction = "hold" // start nothing new
)

// RedeployState is where a redeploy stands after a step.
type RedeployState struct {
	// Rival is set, and nothing else is, if the step was refused because another command is the driver.
	Rival    *Rival       `json:"rival,omitempty"`
	Turns    []Turn       `json:"turns"`
	Ended    bool         `json:"ended"`
	Waiting  string       `json:"waiting,omitempty"` // what for, in words
	Unproven []Obligation `json:"unproven,omitempty"`
	// Addresses has those of the servers that the obligations name.
	Addresses map[config.ServerID]string `json:"addresses,omitempty"`
}

// Rival is the command that drives a redeploy. Steps counts those that the present controller has had from it.
type Rival struct {
	Operator string `json:"operator"`
	Steps    int    `json:"steps"`
}

// Turn is one server's part in a redeploy.
type Turn struct {
	ID       config.ServerID `json:"id"`
	Name     string          `json:"name"`
	Zone     string          `json:"zone"`
	Address  string          `json:"address"`
	Endpoint string          `json:"endpoint"`
	Build    string          `json:"build"`
	Stage    config.Stage    `json:"stage"`
	Back     bool            `json:"back"` // it has booted since it was cleared to stop, and is up
	Down     bool            `json:"down,omitempty"`
	// Boot is its latest, and Stopped the last that was cleared to stop.
	Boot    config.Version `json:"boot,omitempty"`
	Stopped config.Version `json:"stopped,omitempty"`
	// Machine is that of the driver which cleared it to stop, if that is known.
	Machine string `json:"machine,omitempty"`
}

// Obligation is what must be proven before servers stop: that two owners of a window can do without them.
type Obligation struct {
	Under   wire.Under        `json:"under"`
	Owners  config.Owners     `json:"owners"`
	Leaving []config.ServerID `json:"leaving"`
}

// Count returns how many turns are at one of the stages.
func (s *RedeployState) Count(stages ...config.Stage) (n int) {
	for _, t := range s.Turns {
		if slices.Contains(stages, t.Stage) {
			n++
		}
	}
	return n
}
