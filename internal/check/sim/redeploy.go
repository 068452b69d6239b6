package sim

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/env"
)

// redeployLimit bounds what is left of a redeploy once every fault has ended.
const redeployLimit = 2 * time.Minute

var errCommandFailed = errors.New("the restart command failed")

// redeployer is an operator who runs a redeploy, and runs it again until it has ended.
type redeployer struct {
	*sim
	driver *world.Process
	// began is the config before the first step. done is set once a driver has returned with no error.
	began config.Version
	done  bool
	// stops counts the servers that restart commands have stopped, and running the commands that have not ended.
	stops, running int
	// From stop number holdFrom on, unless that is 0, servers stay down.
	holdFrom int
	// batch is how many servers may stop at once. If it is 0, each driver draws that.
	batch int
}

// RunRedeploy is Run with a redeploy in the storm or the drill.
func RunRedeploy(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawRedeployProfile, func(s *sim) []func() {
		r := &redeployer{sim: s}
		if s.isDrill {
			return []func(){s.begin, r.drill, r.finish, s.recover}
		}
		return []func(){s.begin, r.storm, r.finish, s.recover}
	})
}

// drawRedeployProfile favours files that have two copies when their route is lent, and lets proofs succeed in the storm.
func drawRedeployProfile(w *world.World) profile {
	p := drawPlainProfile(w)
	p.isDrill, p.length, p.ahead = w.Chance(0.2), max(p.length, 6*time.Second), 0
	p.prefilled, p.files, p.writes, p.think = true, world.Pick(w, 2, 3, 5), 60, world.Pick(w, 200*ms, 600*ms)
	p.pBlob, p.pLarge, p.pPartial, p.pStraggle = world.Pick(w, 0.5, 1, 1), 0, 0.9, world.Pick(w, 0, 0.7)
	p.pNoFetch, p.pNoRepair = world.Pick(w, 0, 0.9, 0.97), world.Pick(w, 0, 0.5, 0.8)
	p.churn = world.Pick(w, 4*time.Second, time.Minute)
	return p.varied(w)
}

// clearedToStop reports whether the controller has said that a redeploy may stop the server. The invariants then
// take it for gone, whether or not it has been stopped yet, and still destroy each of the others in turn.
func (s *sim) clearedToStop(n *node) bool {
	r := s.config.Redeploy
	return r != nil && !r.Ended && slices.ContainsFunc(r.Turns, func(t config.Turn) bool {
		return t.Server == n.id && t.Stage == config.Stopping
	})
}

func (r *redeployer) storm() {
	r.began = r.config.Version
	r.After(r.Between(0, r.length/4), r.start)
	if r.Chance(0.3) {
		r.during(r.Between(r.length/4, r.length), r.interrupt)
	}
	r.sim.storm()
}

// drill keeps a batch down, and takes out one more server. No request may wait for either.
func (r *redeployer) drill() {
	r.began, r.holdFrom = r.config.Version, 1+r.IntN(len(r.nodes))
	p := &prober{sim: r.sim, limit: refusalLimit}
	stop := p.keepAsking(r.keys)
	r.start()
	r.await("stopping a server", redeployLimit, func() bool { return r.stops >= r.holdFrom })
	if n := r.victim(); !r.clearedToStop(n) {
		p.faulty = n
		r.disable(n)
		r.reach(faultWhileStopped)
	}
	r.Run(drillLength)
	stop()
	p.finish()
	p.everyKey(p.read)
	r.holdFrom = 0
}

// finish ends every fault. The redeploy must end, with every server restarted unless it had no part in the cluster.
func (r *redeployer) finish() {
	r.mendAll()
	r.await("the redeploy", redeployLimit, func() bool { return r.done })
	if r.Err() != nil {
		return
	}
	for _, t := range r.config.Redeploy.Turns {
		if t.Stage != config.Skipped && r.config.Server(t.Server).Boot <= r.began {
			r.failf(Stuck, "the redeploy has ended, and %s has not restarted", r.node(t.Server).name)
		}
	}
}

// start runs the redeploy command in a process of its own.
func (r *redeployer) start() {
	p := r.NewProcess("redeploy")
	r.driver = p
	abort := r.storming && r.running == 0 && r.config.Redeploy != nil && r.Chance(0.3)
	p.Go(func() {
		client := admin.NewClient(p, r.net.From(p), r.memberNames())
		if abort {
			_, err := client.AbortRedeploy(context.Background())
			r.Logf("operator: abort the redeploy: error %v", err)
			r.reachIf(redeployAborted, err == nil)
		}
		waiting := ""
		result, err := client.Redeploy(context.Background(), admin.Redeploy{
			Restart: func(t api.Turn) error { return r.restart(p, r.node(t.ID)) },
			Orphans: func() bool { return r.running > 0 },
			Progress: func(state *api.RedeployState) {
				if state.Waiting != waiting {
					waiting = state.Waiting
					r.Logf("operator: the redeploy waits for %s", waiting)
				}
			},
			Batch: cmp.Or(r.batch, 1+r.IntN(3)), Timeout: redeployLimit,
		})
		r.Logf("operator: redeploy: %+v, error %v", result, err)
		if err != nil {
			r.After(r.UpTo(time.Second), func() { r.replace(p) })
			return
		}
		r.reachIf(redeployResumed, result.Resumed)
		r.done = true
	})
}

// replace kills a driver and starts the next, unless that has been done.
func (r *redeployer) replace(driver *world.Process) {
	if !driver.Dead() && !r.done {
		driver.Kill()
		r.start()
	}
}

func (r *redeployer) interrupt() {
	r.Logf("the redeploy command is interrupted")
	r.replace(r.driver)
}

// restart is the operator's command for one server. Like a real one, it goes on if its driver dies.
func (r *redeployer) restart(driver *world.Process, n *node) error {
	fails := r.storming && r.Chance(0.1)
	outcome := env.NewMailbox[error](driver)
	r.running++
	r.outside.Go(func() {
		defer func() { r.running-- }()
		if !fails || r.Chance(0.5) {
			r.stop(n)
		}
		if fails {
			outcome.Put(errCommandFailed)
			return
		}
		env.Sleep(r.outside, r.UpTo(r.long))
		for r.holdFrom > 0 && r.stops >= r.holdFrom {
			env.Sleep(r.outside, retryAfter)
		}
		r.boot(n)
		outcome.Put(nil)
	})
	err, _ := outcome.Take(env.Forever)
	return err
}

func (r *redeployer) stop(n *node) {
	r.Logf("the redeploy stops %s", n.name)
	if !r.clearedToStop(n) {
		r.failf(Stopped, "the redeploy stopped %s, which has not been cleared", n.name)
	}
	for route := range r.config.Routes() {
		if slices.Contains(config.OwnersOf(route.Consulted(route.Last().Num)), n.id) {
			r.failf(Stopped, "the redeploy stopped %s, which requests consult\n%s", n.name, r.describeRoutes())
		}
		r.reachIf(provenInStorm, r.storming && slices.Contains(config.OwnersOf(route.Windows), n.id))
	}
	r.stops++
	r.reachIf(batchStopped, r.running > 1)
	r.kill(n)
}
