package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

const (
	statusPoll = 200 * time.Millisecond
	orderAhead = 10 * time.Second
	drainAhead = 5 * time.Second
)

// phase is some work that the cluster counts down.
type phase string

const (
	codingPhase   phase = "MB overdue for coding"
	settlePhase   phase = "The move's routes settle"
	completePhase phase = "The move's routes are complete, or have a stand-in"
	standInPhase  phase = "Routes of servers that are down can bear another fault"
	catchUpPhase  phase = "Servers catch up"
	drainPhase    phase = "The drain's MB are rebuilt"
)

// countdown is one line of the operator's record.
type countdown struct {
	At    time.Time
	Phase phase
	Left  int64
	Why   []string `json:",omitempty"` // what may be holding it up
}

// operation is the operator's part of a run. Its times count from at.
type operation struct {
	at                        *time.Time
	duration, moveAt, drainAt time.Duration
	routes, replace           int

	admin *admin.Client
	mu    sync.Mutex
	file  io.Writer
	left  map[phase]int64
	err   error // of the file
}

func operateCommand() *cobra.Command {
	o := &operation{left: map[phase]int64{}}
	cmd := &cobra.Command{Use: "operate", Short: "Create the buckets, order a move and a drain, and record their phases. Run it on one machine"}
	o.at = atFlag(cmd, "the `time` at which the load begins, from which the other times count")
	f := cmd.Flags()
	f.DurationVar(&o.duration, "duration", 100*time.Second, "when to stop recording")
	f.DurationVar(&o.moveAt, "move-at", 0, "when the fastest clock reaches the boundary of a move; 0 is no move")
	f.IntVar(&o.routes, "routes", 5000, "how many routes move")
	f.IntVar(&o.replace, "replace", 3, "how many owners of each change")
	f.DurationVar(&o.drainAt, "drain-at", 0, "when to drain the first server that is down; 0 is no drain")
	return onMachine(cmd, func(cmd *cobra.Command, m *machine) error { return o.run(cmd.Context(), m, cmd.ErrOrStderr()) })
}

func (o *operation) run(ctx context.Context, m *machine, log io.Writer) error {
	if err := m.createBuckets(ctx, log); err != nil {
		return err
	}
	file, err := appendTo(m.file(phasesFile))
	if err != nil {
		return err
	}
	defer file.Close()
	operator, hangUp, err := storm.Operator(m.cluster)
	if err != nil {
		return err
	}
	defer hangUp()
	o.admin, o.file = operator, file
	ctx, cancel := context.WithDeadline(ctx, o.at.Add(o.duration))
	defer cancel()
	var group errgroup.Group
	if o.moveAt > 0 {
		group.Go(func() error { return o.move(ctx, m.Skew) })
	}
	if o.drainAt > 0 {
		group.Go(func() error { return o.drain(ctx) })
	}
	o.watch(ctx)
	return errors.Join(group.Wait(), o.err)
}

// createBuckets waits for every server first, so that all get their share of the routes.
func (p *plan) createBuckets(ctx context.Context, log io.Writer) error {
	if err := awaitReady(ctx, p.cluster.Endpoints()...); err != nil {
		return err
	}
	b, err := bench.New(p.target(p.cluster.Endpoints()...), p.workload(1))
	if err != nil {
		return err
	}
	defer b.Close()
	return b.CreateBuckets(ctx, b.Buckets(), bench.StepPrinter(log))
}

func (o *operation) note(c countdown) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.left[c.Phase] != c.Left {
		o.left[c.Phase] = c.Left
		o.err = errors.Join(o.err, json.NewEncoder(o.file).Encode(c))
	}
}

// watch records what the status counts, until ctx ends. A control plane that does not answer leaves a gap.
func (o *operation) watch(ctx context.Context) {
	for ; ctx.Err() == nil; bench.Sleep(ctx, statusPoll) {
		if status, err := o.admin.Status(); err == nil {
			o.noteStatus(status)
		}
	}
}

func (o *operation) noteStatus(status *api.Status) {
	var exposed, behind int64
	for _, s := range status.Servers {
		if s.Health == api.Down {
			exposed = int64(status.Routes.Exposed)
		} else if s.MissesFiles() || s.Unpulled > 0 {
			behind++
		}
	}
	now, why := time.Now(), status.Troubles()
	o.note(countdown{now, standInPhase, exposed, why})
	o.note(countdown{now, catchUpPhase, behind, why})
	o.note(countdown{now, codingPhase, status.Storage.BacklogBytes / 1e6, nil})
	// The counts do not tell the move's windows from those of stand-ins, so the move's phases only ever count down.
	routes := status.Routes
	o.lower(countdown{now, settlePhase, int64(routes.Planned + routes.Fixed + routes.Open), why})
	// A route with a stand-in is not complete until its owner is back or replaced, which is no part of the move.
	o.lower(countdown{now, completePhase, int64(max(0, routes.Planned+routes.Total-routes.Complete-routes.Lent)), why})
}

// lower notes a count only if it is below the last one.
func (o *operation) lower(c countdown) {
	o.mu.Lock()
	last := o.left[c.Phase]
	o.mu.Unlock()
	if c.Left < last {
		o.note(c)
	}
}

func (o *operation) move(ctx context.Context, skew time.Duration) error {
	boundary := o.at.Add(o.moveAt)
	if !bench.Sleep(ctx, time.Until(boundary)-orderAhead) {
		return errors.New("the run ended before the move")
	}
	moved, err := o.admin.Move(api.Move{Routes: o.routes, Replace: o.replace, At: boundary.Add(skew / 2)})
	if err != nil {
		return fmt.Errorf("the move: %w", err)
	}
	bench.Sleep(ctx, time.Until(boundary))
	o.note(countdown{boundary, settlePhase, int64(moved.Routes), nil})
	o.note(countdown{boundary, completePhase, int64(moved.Routes), nil})
	return nil
}

func (o *operation) drain(ctx context.Context) error {
	if !bench.Sleep(ctx, time.Until(o.at.Add(o.drainAt))) {
		return errors.New("the run ended before the drain")
	}
	status, err := o.admin.Status()
	if err != nil {
		return fmt.Errorf("the drain: %w", err)
	}
	for _, s := range status.Servers {
		if s.Health != api.Down {
			continue
		}
		moved, err := o.admin.Drain(api.Drain{Server: s.Name, Order: api.Order{In: drainAhead}})
		if err != nil {
			return fmt.Errorf("the drain: %w", err)
		}
		bench.Sleep(ctx, time.Until(moved.Start))
		_, err = o.admin.Follow(ctx, moved.Plan, o.duration, func(p *api.Progress) {
			o.note(countdown{time.Now(), drainPhase, max(p.BytesLeft/1e6, int64(min(1, p.RoutesLeft+p.GroupsLeft))), p.Causes})
		})
		if ctx.Err() != nil {
			return nil // the table shows a phase that has not ended
		}
		return err
	}
	return errors.New("no server was down, so none was drained")
}
