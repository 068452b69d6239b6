package redeploy

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

const (
	// DriverGone is how long a redeploy's driver may be silent before another can take its place.
	DriverGone = 5 * time.Second
	// batchShare makes the default batch a tenth of the servers.
	batchShare = 10
)

// rollout is one step of a redeploy. It goes by the config and the reports alone, and remembers no earlier step,
// so routes may be created, split and moved between steps, and any step may be repeated.
type rollout struct {
	*core.Draft
	routes           *routes.Draft
	groups           *groups.Draft
	*config.Redeploy // a copy, which the step edits
	state            api.RedeployState
	machine          string // the driver's, if the config can hold it
}

// Step takes the redeploy one step further, for its driver alone. Both parts are of the same draft.
func Step(onRoutes *routes.Draft, onGroups *groups.Draft, step *api.RedeployStep) (*api.RedeployState, error) {
	d := onRoutes.Draft
	old := d.Config.Redeploy
	mine, unfinished := old != nil && old.Driver == step.Driver, old != nil && !old.Ended
	claims := step.Action == api.StepClaim || step.Action == api.StepAbort
	r := &rollout{Draft: d, routes: onRoutes, groups: onGroups, Redeploy: &config.Redeploy{}}
	switch {
	case step.Driver == 0 || step.Batch < 0:
		return nil, errors.New("a redeploy needs a token, and batches of at least one server")
	case !mine && (old != nil && !claims || unfinished && d.DriverSilence() < DriverGone):
		return &api.RedeployState{Rival: &api.Rival{Operator: old.Operator, Steps: d.Term.Driver.Steps}}, nil
	case mine || unfinished:
		r.Turns, r.Ended, r.StandIn = slices.Clone(old.Turns), old.Ended, old.StandIn
	case step.Action != api.StepClaim:
		return nil, errors.New("no redeploy is under way")
	default:
		if err := r.begin(); err != nil {
			return nil, err
		}
	}
	r.Driver, r.Operator = step.Driver, step.Operator
	r.machine = step.Machine
	d.Term.Driver = core.DriverState{Seen: d.Elapsed, Steps: d.Term.Driver.Steps + 1}
	// From here on the draft's other decisions see who is resting. A placer that it has already does not.
	d.Delta.Redeploy = r.Redeploy
	onRoutes.ForgetPlacement()
	r.record(step)
	switch {
	case r.Ended:
	case step.Action == api.StepAbort:
		r.Ended = true
	case step.Action == api.StepAdvance:
		r.advance(step)
	}
	if mine && r.Ended == old.Ended && r.StandIn == old.StandIn && slices.Equal(r.Turns, old.Turns) {
		d.Delta.Redeploy = nil
	}
	return r.describe(), nil
}

func (r *rollout) begin() error {
	for s := range r.Config.Servers() {
		r.Turns = append(r.Turns, config.Turn{Server: s.ID})
	}
	if need := len(config.Owners{}) + 1; len(r.Turns) < need {
		return fmt.Errorf("lending a server's routes needs %d servers, and the cluster has %d", need, len(r.Turns))
	}
	return nil
}

// serversUp counts those that can borrow.
func (r *rollout) serversUp() (n int) {
	for s := range r.Config.Servers() {
		if r.Health[s.ID] == place.Up && s.Leaves == 0 {
			n++
		}
	}
	return n
}

// record notes how restarts have ended. A server's hand-backs are already planned, and are fixed once its turn is over.
func (r *rollout) record(step *api.RedeployStep) {
	for i := range r.Turns {
		switch t := &r.Turns[i]; {
		case t.Stage != config.Stopping:
		case slices.Contains(step.Failed, t.Server):
			t.Stage = config.Lent
		case slices.Contains(step.Restarted, t.Server) && r.isBack(*t):
			t.Stage = config.Restarted
		}
	}
}

func (r *rollout) isBack(t config.Turn) bool {
	return t.Stopped != 0 && r.Config.Server(t.Server).Boot > t.Stopped && r.Health[t.Server] == place.Up
}

func (r *rollout) isDown(id config.ServerID) bool { return r.Health[id] == place.Down }

func (r *rollout) advance(step *api.RedeployStep) {
	// A server that is being replaced holds up only the batches that need it, unless this redeploy may be what ended it.
	drained, dead := r.Departures()
	restarted := r.at(config.Restarted)
	isGone := func(id config.ServerID) bool {
		return r.isDown(id) && (!r.Term.Needs(id) || (drained[id] || dead[id]) && !slices.Contains(restarted, id))
	}
	// A silent server keeps its turn for as long as there are others to restart, since it may be back by then.
	onlySilentLeft := !slices.ContainsFunc(r.Turns, func(t config.Turn) bool {
		return t.Resting() || t.Stage == config.Waiting && !r.IsDispensable(t.Server)
	})
	for i := range r.Turns {
		switch t := &r.Turns[i]; {
		case t.Stage == config.Lent && t.Stopped != 0 && r.isDown(t.Server):
			r.set([]config.ServerID{t.Server}, config.Stopping) // a failed restart left it down, so there is nothing to stop
		case t.Stage == config.Waiting && (isGone(t.Server) || onlySilentLeft):
			t.Stage = config.Skipped
		}
	}
	var missing []config.ServerID
	for s := range r.Config.Servers() {
		awaited := r.Resting(s.ID) || !isGone(s.ID) && !r.IsDispensable(s.ID)
		if r.Health[s.ID] != place.Up && r.Term.Needs(s.ID) && awaited {
			missing = append(missing, s.ID)
		}
	}
	switch lent := r.at(config.Lent); {
	case len(r.at(config.Stopping)) > 0:
	case len(missing) > 0:
		// A resting server holds up its routes' plans, and among those may be the replacement of the one that is down.
		r.set(lent, config.Waiting)
		r.waitForDown(missing)
	case len(lent) > 0:
		r.prepare(lent, step.Proofs)
	case len(r.at(config.Waiting)) > 0:
		if batch := r.chooseBatch(step.Batch); len(batch) > 0 {
			r.set(batch, config.Lent)
			r.prepare(batch, nil)
		}
	default:
		r.Ended = r.handedBack()
	}
}

func (r *rollout) at(stage config.Stage) (servers []config.ServerID) {
	for _, t := range r.Turns {
		if t.Stage == stage {
			servers = append(servers, t.Server)
		}
	}
	return servers
}

func (r *rollout) set(servers []config.ServerID, stage config.Stage) {
	r.routes.ForgetPlacement() // which goes by who is resting
	for i := range r.Turns {
		if t := &r.Turns[i]; slices.Contains(servers, t.Server) {
			t.Stage = stage
			switch stage {
			case config.Stopping:
				t.Stopped, t.Machine = r.Config.Server(t.Server).Boot, r.machine
			case config.Waiting:
				t.Stopped, t.Excused = 0, false
			default:
			}
		}
	}
}

func (r *rollout) waitFor(format string, args ...any) { r.state.Waiting = fmt.Sprintf(format, args...) }

func (r *rollout) waitForDown(servers []config.ServerID) {
	r.waitFor("%s, which is down, to be started or replaced", r.names(servers))
}

func (r *rollout) names(servers []config.ServerID) string {
	names := make([]string, len(servers))
	for i, id := range servers {
		names[i] = r.Config.Server(id).Name
	}
	return strings.Join(names, ", ")
}

func (r *rollout) describe() *api.RedeployState {
	for _, t := range r.Turns {
		s := r.Config.Server(t.Server)
		r.state.Turns = append(r.state.Turns, api.Turn{
			ID: s.ID, Name: s.Name, Zone: s.Zone, Address: s.Address, Endpoint: s.Endpoint, Build: s.Build, Stage: t.Stage, Back: r.isBack(t),
			Down: r.isDown(t.Server), Machine: t.Machine, Boot: s.Boot, Stopped: t.Stopped,
		})
	}
	if stopping := r.at(config.Stopping); len(stopping) > 0 {
		r.waitFor("%s to restart", r.names(stopping))
	} else if unreached := r.Term.Unreached(); len(unreached) > 0 && r.state.Waiting != "" {
		r.waitFor("%s, and for %s, which the other servers do not reach", r.state.Waiting, r.names(unreached))
	}
	r.state.Ended = r.Ended
	return &r.state
}
