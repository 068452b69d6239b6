package large

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/proto/api"
)

const (
	victim     = "s1"
	killAfter  = 3500 * time.Millisecond // the boundary, in the main job
	movedShare = 8
	loadShare  = 0.7
	renewEvery = 10 * time.Second
	statusPoll = 100 * time.Millisecond
)

// step returns what it has to say, beside what is measured of every step.
type step struct {
	do func(context.Context) (string, error)
	// loaded says that the paced load runs meanwhile.
	loaded bool
}

func (r *run) steps() map[string]step {
	return map[string]step{
		"idle":     {do: r.rest},
		"head":     {do: r.probe(func(w *bench.Workload) { w.Puts, w.Heads, w.ColdGets = 0, 1, 1 })},
		"create":   {do: r.probe(func(w *bench.Workload) { w.Puts, w.NewKeys, w.ColdGets, w.Zipf, w.Size, w.Tail = 1, 1, 0, 0, 8, 0 })},
		"flat-out": {do: r.flatOut},
		"calm":     {r.rest, true},
		"kill":     {r.kill, true},
		"redeploy": {r.redeploy, true},
		"renew":    {do: r.renew},
		"copy":     {do: func(ctx context.Context) (string, error) { return r.move(ctx, false) }},
		"move":     {func(ctx context.Context) (string, error) { return r.move(ctx, false) }, true},
		"main":     {func(ctx context.Context) (string, error) { return r.move(ctx, true) }, true},
	}
}

// take runs a step, and prints its line even if it fails.
func (r *run) take(ctx context.Context, name string) error {
	s := r.steps()[name]
	var load *bench.Load
	if s.loaded {
		load = r.load.Start(ctx, bench.Pace{Rate: r.rate})
	}
	stopMeter := r.startMeter(ctx, name)
	said, err := s.do(ctx)
	said += stopMeter()
	if s.loaded {
		result := load.Stop()
		said, err = said+"; "+figures(result), errors.Join(err, result.Err())
	}
	r.say(name, "%s", said)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func figures(r *bench.Result) string {
	return fmt.Sprintf("%.0f calls/s, %.0f us each, waits %.1f/%.0f/%.0f/%.0f ms, %d failed",
		r.Rate, r.ServerCPU, r.Waits.P50, r.Waits.P99, r.Waits.P999, r.Waits.Max, r.Failed)
}

func (r *run) rest(ctx context.Context) (string, error) {
	bench.Sleep(ctx, r.span)
	return "steady", nil
}

// probe sends one kind of call flat out, with no file's bytes to hide what the records cost.
func (r *run) probe(adjust func(*bench.Workload)) func(context.Context) (string, error) {
	return func(ctx context.Context) (string, error) {
		w := r.workload()
		w.RecentFiles, w.ColdPuts = 0, 0
		adjust(&w)
		b, err := bench.New(r.target, w)
		if err != nil {
			return "", err
		}
		defer b.Close()
		result := b.Run(ctx, bench.Pace{Workers: r.workers}, r.span)
		_, err = b.Verify(ctx, history.PromisedRefusal, nil)
		return fmt.Sprintf("%.0f calls/s, %.0f us each", result.Rate, result.ServerCPU), errors.Join(err, result.Err())
	}
}

func (r *run) flatOut(ctx context.Context) (string, error) {
	pace := bench.Pace{Workers: r.workers}
	warmUp := r.load.Run(ctx, pace, 2*codeAfter) // until coding has reached its steady state
	result := r.load.Run(ctx, pace, r.span)
	if r.rate == 0 {
		r.rate = max(loadShare*result.Rate, 1)
	}
	return figures(result), errors.Join(warmUp.Err(), result.Err())
}

// await says how long after a moment every route had settled, and all was complete.
func (r *run) await(ctx context.Context, since time.Time) (said string) {
	for _, state := range []api.State{api.Settled, api.Complete} {
		if _, err := r.operator.Wait(ctx, state, time.Until(since.Add(r.limit)), nil); err != nil {
			return fmt.Sprintf("%sNOT %s after %.0f s (%v)", said, state, time.Since(since).Seconds(), err)
		}
		said += fmt.Sprintf("%s %.1f s ", state, time.Since(since).Seconds())
	}
	return said[:len(said)-1]
}

func (r *run) kill(ctx context.Context) (string, error) {
	back, said, err := r.outage(ctx)
	if err != nil {
		return said, err
	}
	return said + ", " + r.await(ctx, back), nil
}

// outage kills a server, starts it again after a while, and returns when that was.
func (r *run) outage(ctx context.Context) (back time.Time, said string, _ error) {
	if err := r.cluster.Kill(victim); err != nil {
		return back, "", err
	}
	bench.Sleep(ctx, r.span)
	back = time.Now()
	if err := r.cluster.Restart(victim); err != nil {
		return back, "", err
	}
	err := r.cluster.AwaitReady(ctx, victim)
	return back, fmt.Sprintf("serving %.1f s after its restart", time.Since(back).Seconds()), err
}

func (r *run) move(ctx context.Context, withOutage bool) (string, error) {
	boundary := time.Now().Add(r.lead) // by the fastest clock
	moved, err := r.operator.Move(api.Move{Routes: max(len(r.recipe.Buckets)/movedShare, 1), Replace: 3, At: boundary.Add(storm.Skew / 2)})
	if err != nil {
		return "", err
	}
	bench.Sleep(ctx, time.Until(boundary))
	awaited := make(chan string, 1)
	go func() { awaited <- r.await(ctx, boundary) }()
	var outage string
	if withOutage {
		bench.Sleep(ctx, killAfter)
		outage, err = r.kill(ctx)
		outage = "; the victim: " + outage
	}
	return fmt.Sprintf("%d routes %s%s", moved.Routes, <-awaited, outage), err
}

// renew has every route renewed twice, with no load.
func (r *run) renew(ctx context.Context) (string, error) {
	status, err := r.operator.Status()
	if err != nil {
		return "", err
	}
	if err := r.set(ctx, "renew-every", renewEvery.String()); err != nil {
		return "", err
	}
	bench.Sleep(ctx, 2*renewEvery)
	after, err := r.operator.Status()
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("the oldest floor is %.0f s old", after.FloorAge.Seconds()), r.set(ctx, "renew-every", status.Settings["renew-every"])
}

// set changes a setting by restarting the control members with it.
func (r *run) set(ctx context.Context, name, value string) error {
	for i := range r.cluster.Controls {
		p := &r.cluster.Controls[i]
		if at := slices.IndexFunc(p.Command, func(arg string) bool { return strings.HasPrefix(arg, name+"=") }); at >= 0 {
			p.Command = slices.Delete(p.Command, at-1, at+1)
		}
		p.Command = append(p.Command, "--set", name+"="+value)
		if err := errors.Join(r.cluster.Terminate(p.Name), r.cluster.Restart(p.Name)); err != nil {
			return err
		}
	}
	for began := time.Now(); time.Since(began) < r.limit && bench.Sleep(ctx, statusPoll); {
		if status, err := r.operator.Status(); err == nil && status.Settings[name] == value {
			return nil
		}
	}
	return fmt.Errorf("%s has not become %s", name, value)
}
