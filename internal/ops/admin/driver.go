package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	stepEvery = 50 * time.Millisecond
	// orphanGrace is how long a server may take to boot after an earlier driver's restart, before it is restarted again.
	orphanGrace = 10 * time.Second
)

// Redeploy orders a rolling restart of every server, or the rest of an unfinished one.
type Redeploy struct {
	// Restart stops a server and starts it again. It need not wait for the boot. It is called for a batch's servers at
	// once, and may be called for one that is down already.
	Restart func(api.Turn) error
	// Orphans, which may be nil, reports whether restarts that an earlier driver began are still running.
	Orphans func() bool
	// Succeeded, which may be nil, reports whether a restart that an earlier driver began is known to have ended well.
	// Any other is repeated: its server may have booted again for another reason, and with the old program.
	Succeeded func(api.Turn) bool
	// Progress, which may be nil, sees every state on the way.
	Progress func(*api.RedeployState)

	// Machine names where the restarts run. Orphans knows only of those that were begun under the same name.
	Machine string

	Operator string        // tells a second redeploy where this one runs
	Batch    int           // the most servers in a batch; 0 for a tenth of them
	Timeout  time.Duration // the longest wait for a batch to be safe to stop, and for a server to be back
	Trial    time.Duration // how long the first batch must stay up before any other is stopped
	// Linger is how long the controller may count a server that has stopped as up. For that long after a restart, a server
	// is back only if it answers itself.
	Linger time.Duration
}

// Redeployed is the result of a redeploy, or of aborting one.
type Redeployed struct {
	Restarted []Restarted `json:"restarted"` // by this command or by those that it took over from
	Left      []string    `json:"left"`      // the other servers
	Resumed   bool        `json:"resumed"`
	Seconds   float64     `json:"seconds"`
}

// Restarted is a server, and the build that it runs now.
type Restarted struct {
	Name  string `json:"name"`
	Build string `json:"build"`
}

// driver advances a redeploy step by step. All lasting state is in the config, so a driver may stop at any moment and another
// resume.
type driver struct {
	*Client
	Redeploy
	token    uint64
	prover   *prover
	restarts map[config.ServerID]*restart // of the turns that are Stopping
	ended    *env.Mailbox[outcome]
	failure  error // of the first restart that failed, or whose server did not stay up

	boots map[config.ServerID]config.Version // with which the turns that are over have ended
	// tried is set once a restart has ended well under this driver, which begins a trial. No server is stopped before trialEnds.
	tried     bool
	trialEnds time.Duration
}

type restart struct {
	running bool
	err     error
	// orphan marks a restart that an earlier driver began. We cannot see how its command ends, so the server's boot and
	// Succeeded must show success. quiet is the last time at which such a command was known to be running.
	orphan bool
	quiet  time.Duration
	// believed is when the controller's word that the server is back is enough, or 0 before it has said so.
	believed time.Duration
}

type outcome struct {
	*restart
	err error
}

// Redeploy returns once every server has restarted and has its routes back. After an error, the servers of the batch
// keep their routes lent out, and calling it again carries on. It does not wait for restarts when ctx ends.
func (c *Client) Redeploy(ctx context.Context, r Redeploy) (*Redeployed, error) {
	if r.Batch < 0 || r.Timeout <= 0 {
		return nil, errors.New("--batch and --timeout must be more than 0")
	}
	d := c.newDriver(r)
	began := c.rt.Elapsed()
	state, err := d.claim(ctx, api.StepClaim)
	if err != nil {
		return nil, err
	}
	resumed := state.Count(config.Waiting) < len(state.Turns)
	for _, t := range state.Turns {
		if t.Stage == config.Stopping {
			d.restarts[t.ID] = &restart{orphan: true, quiet: c.rt.Elapsed()}
		}
	}
	if state.Count(config.Restarted) > 0 {
		d.trialEnds = c.rt.Elapsed() + r.Trial // nothing says that the earlier driver's trial has passed
	}
	if state, err = d.drive(ctx, state); err != nil {
		return nil, fmt.Errorf("%w; run redeploy again to carry on, or with --abort to hand the routes back", err)
	}
	result := summarize(state)
	result.Resumed, result.Seconds = resumed, (c.rt.Elapsed() - began).Seconds()
	return result, nil
}

// AbortRedeploy ends an unfinished redeploy that nobody is driving. Its loans are handed back, even to a server that is down.
func (c *Client) AbortRedeploy(ctx context.Context) (*Redeployed, error) {
	state, err := c.newDriver(Redeploy{}).claim(ctx, api.StepAbort)
	if err != nil {
		return nil, err
	}
	return summarize(state), nil
}

func (c *Client) newDriver(r Redeploy) *driver {
	return &driver{
		Client: c, Redeploy: r, token: c.rt.Uint64() | 1, prover: c.newProver(),
		restarts: map[config.ServerID]*restart{}, ended: env.NewMailbox[outcome](c.rt), boots: map[config.ServerID]config.Version{},
	}
}

func summarize(state *api.RedeployState) *Redeployed {
	result := &Redeployed{Restarted: []Restarted{}, Left: []string{}}
	for _, t := range state.Turns {
		if t.Stage == config.Restarted {
			result.Restarted = append(result.Restarted, Restarted{t.Name, t.Build})
		} else {
			result.Left = append(result.Left, t.Name)
		}
	}
	return result
}

func (d *driver) step(s api.RedeployStep) (*api.RedeployState, error) {
	s.Driver, s.Operator, s.Machine, s.Batch = d.token, d.Operator, d.Machine, d.Batch
	return call[api.RedeployState](d.Client, api.CommandRedeploy, s, patience)
}

// claim makes this command the driver. It waits for the controller to time out an earlier driver, and fails as soon as that one
// turns out to be still running.
func (d *driver) claim(ctx context.Context, action api.StepAction) (*api.RedeployState, error) {
	for before := (*api.Rival)(nil); ctx.Err() == nil; env.Sleep(d.rt, stepEvery) {
		state, err := d.step(api.RedeployStep{Action: action})
		if err != nil || state.Rival == nil {
			return state, err
		}
		if before != nil && state.Rival.Steps > before.Steps {
			return nil, fmt.Errorf("another redeploy is running (%s)", state.Rival.Operator)
		}
		before = state.Rival
		d.waiting(fmt.Sprintf("another redeploy (%s) has yet to show whether it is still running", before.Operator))
	}
	return nil, ctx.Err()
}

func (d *driver) drive(ctx context.Context, state *api.RedeployState) (*api.RedeployState, error) {
	for moved := d.rt.Elapsed(); ; {
		next := d.nextStep(state)
		if d.Progress != nil {
			d.Progress(state)
		}
		switch {
		case state.Ended:
			return state, d.failure
		case d.failure != nil && len(d.restarts) == 0:
			return nil, d.failure
		case d.rt.Elapsed()-moved >= d.Timeout:
			return nil, errors.Join(d.failure, fmt.Errorf("timed out after %v, waiting for %s", d.Timeout, state.Waiting))
		}
		if len(state.Unproven) == 0 || !d.prover.attempt(state) {
			d.await(stepEvery)
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		next.Proofs = d.prover.proven()
		after, err := d.step(next)
		if err != nil {
			return nil, errors.Join(d.failure, err)
		}
		if after.Rival != nil {
			return nil, fmt.Errorf("another redeploy has taken over (%s)", after.Rival.Operator)
		}
		if !slices.EqualFunc(state.Turns, after.Turns, func(a, b api.Turn) bool { return a.Stage == b.Stage }) {
			d.prover = d.newProver() // a proof holds for the batch that it was asked for
		}
		if after.Count(config.Stopping) != state.Count(config.Stopping) || d.rt.Elapsed() < d.trialEnds {
			moved = d.rt.Elapsed()
		}
		state = after
	}
}

// await notes the end of a restart, if one comes within the timeout.
func (d *driver) await(timeout time.Duration) {
	if o, ok := d.ended.Take(timeout); ok {
		o.running, o.restart.err = false, o.err
		d.failure = cmp.Or(d.failure, o.err)
	}
}

// nextStep starts the restarts that have been cleared, and returns the step that reports those that are over.
func (d *driver) nextStep(state *api.RedeployState) api.RedeployStep {
	next := api.RedeployStep{Action: api.StepAdvance}
	var back []api.Turn
	for _, t := range state.Turns {
		d.watch(t)
		r := d.restarts[t.ID]
		switch {
		case t.Stage != config.Stopping:
			delete(d.restarts, t.ID)
		case r == nil:
			d.start(t)
		case r.running:
		case r.orphan && d.Orphans != nil && d.Orphans():
			r.quiet, state.Waiting = d.rt.Elapsed(), "the commands of the interrupted redeploy to end"
		case r.orphan && t.Back && d.Succeeded != nil && !d.Succeeded(t):
			next.Failed = append(next.Failed, t.ID)
		case r.err == nil && t.Back:
			back = append(back, t)
		case r.orphan && t.Machine != "" && t.Machine != d.Machine && !t.Down:
			// That command may yet stop the server. Beside a second one, it could do so once the routes are back.
			r.quiet = d.rt.Elapsed()
			state.Waiting = fmt.Sprintf("the command that was begun on %s to restart %s (if it has ended, resume there, or restart %[2]s yourself)", t.Machine, t.Name)
		case r.err != nil, r.orphan && d.rt.Elapsed()-r.quiet >= orphanGrace:
			next.Failed = append(next.Failed, t.ID)
		}
	}
	next.Restarted = d.stillRunning(back)
	if len(next.Restarted) > 0 && !d.tried {
		d.tried, d.trialEnds = true, d.rt.Elapsed()+d.Trial
	}
	onTrial := d.rt.Elapsed() < d.trialEnds
	if onTrial && len(d.restarts) == 0 {
		state.Waiting = fmt.Sprintf("the first batch to stay up for %v", d.Trial)
	}
	// A step that reports a failure must not also clear that server again, or its second restart would go unnoticed.
	if d.failure != nil || len(next.Failed) > 0 || onTrial {
		next.Action = api.StepHold
	}
	return next
}

// stillRunning returns those of the servers whose latest boot has outlasted their command, which may have restarted them twice.
func (d *driver) stillRunning(back []api.Turn) (running []config.ServerID) {
	var asked []api.Server
	for _, t := range back {
		r, now := d.restarts[t.ID], d.rt.Elapsed()
		r.believed = cmp.Or(r.believed, now+d.Linger)
		if now >= r.believed {
			running = append(running, t.ID)
		} else {
			asked = append(asked, api.Server{ID: t.ID, Address: t.Address})
		}
	}
	for i, reply := range d.askAll(asked, wire.Request{Ping: &wire.Ping{}}) {
		if reply != nil {
			running = append(running, asked[i].ID)
		}
	}
	return running
}

// watch fails the redeploy if a server starts again after its turn. Its supervisor would otherwise hide that the new program dies.
func (d *driver) watch(t api.Turn) {
	if t.Stage != config.Restarted {
		return
	}
	d.boots[t.ID] = cmp.Or(d.boots[t.ID], t.Boot)
	if d.failure == nil && t.Boot != d.boots[t.ID] {
		d.failure = fmt.Errorf("%s has started again since its restart, so the new program or flags may have ended it: see its log", t.Name)
	}
}

func (d *driver) start(t api.Turn) {
	r := &restart{running: true}
	d.restarts[t.ID] = r
	d.rt.Go(func() {
		err := d.Restart(t)
		if err != nil {
			err = fmt.Errorf("restarting %s: %w", t.Name, err)
		}
		d.ended.Put(outcome{r, err})
	})
}
