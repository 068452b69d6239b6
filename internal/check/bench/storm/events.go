package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/proto/api"
)

// runEvents makes the storm's events happen, and returns once the measured span is over and every window is complete.
func (s *storm) runEvents(ctx context.Context, load *bench.Load) error {
	s.figures.Boundary = time.Now().Add(lead)
	if s.Replace > 0 {
		if err := s.order(); err != nil {
			return err
		}
	}
	events, eventsCtx := errgroup.WithContext(ctx)
	events.Go(func() error {
		// No route that moves to the victim completes without it. So the second move, which waits for the fault,
		// meets an incomplete first one however fast handovers are.
		return s.fail(eventsCtx, func() {
			if s.SecondMove && s.Replace > 0 {
				events.Go(func() error { return s.orderAgain(eventsCtx) })
			}
		})
	})
	over := make(chan error, 1)
	go func() { over <- events.Wait() }()
	return s.watch(ctx, load, over)
}

func (s *storm) say(format string, args ...any) {
	s.Say(fmt.Sprintf("%+6.1fs  ", time.Since(s.figures.Boundary).Seconds()) + fmt.Sprintf(format, args...))
}

func (s *storm) until(ctx context.Context, afterBoundary time.Duration) error {
	bench.Sleep(ctx, time.Until(s.figures.Boundary.Add(afterBoundary)))
	return ctx.Err()
}

// order plans the boundary, and counts from the routes themselves how many it changes as asked.
func (s *storm) order() error {
	start := s.figures.Boundary.Add(s.Skew / 2)
	if _, err := s.operator.Move(api.Move{Routes: s.Workload.Buckets, Replace: s.Replace, At: start, For: s.Loan}); err != nil {
		return err
	}
	routes, err := s.operator.Routes("")
	if err != nil {
		return err
	}
	for _, r := range routes {
		i := slices.IndexFunc(r.Windows, func(w api.Window) bool { return w.Start.Equal(start) })
		if i < 1 {
			continue
		}
		added := slices.DeleteFunc(slices.Clone(r.Windows[i].Owners), func(o string) bool { return slices.Contains(r.Windows[i-1].Owners, o) })
		if len(added) == s.Replace {
			s.figures.Moved++
		}
	}
	s.say("Ordered: at +0.0s, %d routes each replace %d of their 3 owners.", s.figures.Moved, s.Replace)
	return nil
}

func (s *storm) orderAgain(ctx context.Context) error {
	if err := s.until(ctx, secondOrdered); err != nil {
		return err
	}
	before, err := s.operator.Status()
	if err != nil {
		return err
	}
	s.figures.IncompleteAtSecondMove = before.Routes.Total - before.Routes.Complete
	moved, err := s.operator.Move(api.Move{Routes: max(1, s.Workload.Buckets/5), In: secondStarts - secondOrdered + s.Skew/2})
	if err == nil {
		s.say("Ordered: %d routes move again at %+.1fs. Of the first move, %d are not yet complete.",
			moved.Routes, (moved.Start.Sub(s.figures.Boundary) - s.Skew/2).Seconds(), s.figures.IncompleteAtSecondMove)
	}
	return err
}

// fail makes the victim suffer the fault for the outage. It calls begun once the fault, if there is one, is in force.
func (s *storm) fail(ctx context.Context, begun func()) error {
	if err := s.until(ctx, 0); err != nil {
		return err
	}
	if s.Fault == NoFault {
		begun()
		return nil
	}
	kind := faultKinds()[s.Fault]
	end, err := kind.begin(s.cluster)
	if err != nil {
		return err
	}
	s.say("Server %s %s.", victim, kind.down)
	begun()
	if err := errors.Join(s.until(ctx, s.Outage), end()); err != nil {
		return err
	}
	if err := s.cluster.AwaitReady(ctx, victim); err != nil {
		return err
	}
	s.say("Server %s %s.", victim, kind.up)
	return nil
}

// watch times the handover and shows its progress. It always waits for the events to be over.
func (s *storm) watch(ctx context.Context, load *bench.Load, over <-chan error) (err error) {
	defer func() {
		if over != nil {
			err = errors.Join(err, <-over)
		}
	}()
	f, shown := s.figures, time.Now()
	for bench.Sleep(ctx, statusPoll) {
		select {
		case err = <-over:
			over = nil
		default:
		}
		if err != nil {
			return err
		}
		asked := time.Since(f.Boundary)
		status, err := s.operator.Status()
		if err != nil {
			return err
		}
		since, routes := time.Since(f.Boundary), status.Routes
		if s.Replace > 0 && f.Settled == 0 && asked > 0 && (s.Loan > 0 || status.Plans[0].Pending == 0) && routes.Fixed+routes.Open == 0 {
			f.Settled = since.Seconds()
			s.say("Every route has settled: requests no longer consult the old owners.")
		}
		if f.Complete == 0 && over == nil && status.Awaited.Complete == 0 {
			f.Complete = since.Seconds()
			s.say("Every route is complete: each file has three copies on its present owners.")
		}
		if time.Since(shown) >= time.Second {
			shown = shown.Add(time.Since(shown).Truncate(time.Second))
			s.say("%s   routes: %d fixed, %d open, %d settled, %d complete", load.Glance(), routes.Fixed, routes.Open, routes.Settled, routes.Complete)
		}
		if f.Complete > 0 && since > bench.SpanAfter {
			return nil
		}
		if since > completeTimeout {
			return fmt.Errorf("%d routes are not complete %v after the boundary", status.Awaited.Complete, completeTimeout)
		}
	}
	return ctx.Err()
}
