package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

const (
	// driverGone is how long a redeploy's driver may be silent before another can take its place.
	driverGone = 5 * time.Second
	// abandonedAfter is the least silence after which its loans are handed back, if replace-after is shorter still.
	abandonedAfter = time.Minute
	// batchShare makes the default batch a tenth of the servers.
	batchShare = 10
)

// driverState is what a term has heard from the redeploy's driver.
type driverState struct {
	seen  time.Duration
	steps int
}

func (d *draft) driverSilence() time.Duration {
	return d.elapsed - max(d.term.driver.seen, d.term.began)
}

// rollout is one step of a redeploy. It works from what is so, and not from what earlier steps did,
// so routes may be created, split and moved between steps, and any step may be repeated.
type rollout struct {
	*draft
	*config.Redeploy // a copy, which the step edits
	state            api.RedeployState
}

// redeploy takes the redeploy one step further, for its driver alone.
func (d *draft) redeploy(step *api.RedeployStep) (*api.RedeployState, error) {
	old := d.config.Redeploy
	mine, unfinished := old != nil && old.Driver == step.Driver, old != nil && !old.Ended
	claims := step.Action == api.StepClaim || step.Action == api.StepAbort
	r := &rollout{draft: d, Redeploy: &config.Redeploy{}}
	switch {
	case step.Driver == 0 || step.Batch < 0:
		return nil, errors.New("a redeploy needs a token, and batches of at least one server")
	case !mine && (old != nil && !claims || unfinished && d.driverSilence() < driverGone):
		return &api.RedeployState{Rival: &api.Rival{Operator: old.Operator, Steps: d.term.driver.steps}}, nil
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
	d.term.driver = driverState{d.elapsed, d.term.driver.steps + 1}
	// From here on the draft's other decisions see who is resting. A placer that it has already does not.
	d.delta.Redeploy, d.placer = r.Redeploy, nil
	r.record(step)
	switch {
	case r.Ended:
	case step.Action == api.StepAbort:
		r.Ended = true
	case step.Action == api.StepAdvance:
		r.advance(step)
	}
	if mine && r.Ended == old.Ended && r.StandIn == old.StandIn && slices.Equal(r.Turns, old.Turns) {
		d.delta.Redeploy = nil
	}
	return r.describe(), nil
}

func (r *rollout) begin() error {
	for s := range r.config.Servers() {
		r.Turns = append(r.Turns, config.Turn{Server: s.ID})
	}
	if need := len(config.Owners{}) + 1; len(r.Turns) < need {
		return fmt.Errorf("lending a server's routes needs %d servers, and the cluster has %d", need, len(r.Turns))
	}
	return nil
}

// serversUp counts those that can borrow.
func (r *rollout) serversUp() (n int) {
	for s := range r.config.Servers() {
		if r.health[s.ID] == place.Up && s.Leaves == 0 {
			n++
		}
	}
	return n
}

// record notes how restarts have ended. That a turn is over is all that it takes for its routes to go back.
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
	return t.Stopped != 0 && r.config.Server(t.Server).Boot > t.Stopped && r.health[t.Server] == place.Up
}

func (r *rollout) advance(step *api.RedeployStep) {
	for i := range r.Turns {
		t := &r.Turns[i]
		isDown, leaves := r.health[t.Server] == place.Down, r.config.Server(t.Server).Leaves != 0
		switch {
		case t.Stage == config.Lent && t.Stopped != 0 && isDown:
			r.set([]config.ServerID{t.Server}, config.Stopping) // a failed restart left it down, so there is nothing to stop
		case t.Stage == config.Waiting && (isDown || leaves) && !r.isInUse(t.Server):
			t.Stage = config.Skipped
		}
	}
	var missing []config.ServerID
	for s := range r.config.Servers() {
		if r.health[s.ID] != place.Up && r.isInUse(s.ID) {
			missing = append(missing, s.ID)
		}
	}
	switch lent := r.at(config.Lent); {
	case len(r.at(config.Stopping)) > 0:
	case len(missing) > 0:
		// A loan holds up its routes' plans, and among those may be the replacement of the server that is down.
		r.set(lent, config.Waiting)
		r.waitFor("%s, which is down, to be started or replaced", r.names(missing))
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

// isInUse reports whether any route or group needs the server.
func (r *rollout) isInUse(id config.ServerID) bool {
	return len(r.term.servers[id].routes) > 0 || slices.ContainsFunc(slices.Collect(r.config.Groups()), func(g *config.Group) bool { return g.HasMember(id) })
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
	for i := range r.Turns {
		if t := &r.Turns[i]; slices.Contains(servers, t.Server) {
			t.Stage = stage
			switch stage {
			case config.Stopping:
				t.Stopped = r.config.Server(t.Server).Boot
			case config.Waiting:
				t.Stopped, t.Excused = 0, false
			default:
			}
		}
	}
}

func (r *rollout) waitFor(format string, args ...any) { r.state.Waiting = fmt.Sprintf(format, args...) }

func (r *rollout) names(servers []config.ServerID) string {
	names := make([]string, len(servers))
	for i, id := range servers {
		names[i] = r.config.Server(id).Name
	}
	return strings.Join(names, ", ")
}

func (r *rollout) describe() *api.RedeployState {
	for _, t := range r.Turns {
		s := r.config.Server(t.Server)
		r.state.Turns = append(r.state.Turns, api.Turn{
			ID: s.ID, Name: s.Name, Zone: s.Zone, Address: s.Address, Endpoint: s.Endpoint, Build: s.Build, Stage: t.Stage, Back: r.isBack(t),
		})
	}
	if stopping := r.at(config.Stopping); len(stopping) > 0 {
		r.waitFor("%s to restart", r.names(stopping))
	}
	r.state.Ended = r.Ended
	return &r.state
}

// resting reports whether a redeploy has lent the server's routes out, and still wants it kept out of new windows.
func (d *draft) resting(id config.ServerID) bool { return slices.Contains(d.allResting(), id) }

func (d *draft) allResting() (servers []config.ServerID) {
	r := cmp.Or(d.delta.Redeploy, d.config.Redeploy)
	if r == nil || r.Ended || d.driverSilence() >= max(d.config.Settings.ReplaceAfter, abandonedAfter) {
		return nil
	}
	for _, t := range r.Turns {
		if t.Resting() {
			servers = append(servers, t.Server)
		}
	}
	return servers
}

// placeable is the servers' health as placement should see it: one that is resting is as good as down.
func (d *draft) placeable() place.Healths {
	h := slices.Clone(d.health)
	for _, id := range d.allResting() {
		h[id] = place.Down
	}
	return h
}

// heldForRedeploy reports whether a planned window would bring a resting server in. If so, the route is reviewed again soon.
// This is what keeps a redeploy's hand-back, which is due from the start, from being fixed.
func (d *draft) heldForRedeploy(r *config.Route, p config.Planned) bool {
	return slices.ContainsFunc(p.Owners[:], func(id config.ServerID) bool { return !r.Last().Owners.Has(id) && d.resting(id) }) &&
		!d.passed(r, d.elapsed+2*tick)
}
