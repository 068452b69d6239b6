package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

const (
	standInLimit = 5 * time.Minute
	// standInPoll is slow enough for the status, which walks every route, to cost the controller little.
	standInPoll = 250 * time.Millisecond
	// standInCalm is how long the load runs before the fault, and again once the stand-ins are in place.
	standInCalm = 5 * time.Second
)

// standIns measures how soon the routes of a dead server, or zone, can bear another fault.
type standIns struct {
	servers, routes, port int
	rate                  float64
	zone                  bool

	cluster  *local.Running
	operator *admin.Client
}

func standInsCommand() *cobra.Command {
	var s standIns
	cmd := &cobra.Command{
		Use:   "stand-ins",
		Short: "Kill a server or a zone under checked load, and time its stand-ins and their hand-back",
		Long:  "$BATON names the program (default ./baton).",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return s.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	cmd.Flags().IntVar(&s.servers, "servers", 9, "how many servers to start")
	cmd.Flags().IntVar(&s.routes, "routes", 6000, "how many buckets to make, each with one file")
	cmd.Flags().IntVar(&s.port, "port", 9000, "the first of the cluster's ports")
	cmd.Flags().Float64Var(&s.rate, "rate", 500, "requests a second")
	cmd.Flags().BoolVar(&s.zone, "zone", false, "kill a third of the servers, and not only one")
	return cmd
}

func (s *standIns) run(ctx context.Context, out io.Writer) (err error) {
	o := local.Options{Binary: program(), Servers: s.servers, Port: s.port}
	if o.Dir, err = os.MkdirTemp("", "baton-stand-ins-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.Dir)) }()
	if s.cluster, err = local.Start(ctx, o); err != nil {
		return err
	}
	defer s.cluster.Stop()
	var hangUp func()
	if s.operator, hangUp, err = storm.Operator(s.cluster.Cluster); err != nil {
		return err
	}
	defer hangUp()
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Size = s.routes, 2, 1, 4<<10
	b, err := bench.New(storm.Target(s.cluster, bench.Plain), w)
	if err != nil {
		return err
	}
	defer b.Close()
	if err := b.Prepare(ctx, nil); err != nil {
		return err
	}

	load, calm := b.Start(ctx, bench.Pace{Rate: s.rate}), time.Now()
	bench.Sleep(ctx, standInCalm)
	killed := time.Now()
	dead, errLend := s.timeLending(ctx, out)
	bench.Sleep(ctx, standInCalm)
	restarted := time.Now()
	errBack := s.timeHandBack(ctx, out, dead)
	result := load.Stop()
	_, _ = fmt.Fprintf(out, "p99.9: %.0f ms before, %.0f ms while they were dead, %.0f ms from their restart on\n",
		result.Between(calm, killed).P999, result.Between(killed, restarted).P999, result.Between(restarted, time.Now()).P999)
	_, err = b.Verify(ctx, history.PromisedRefusal, nil)
	return errors.Join(errLend, errBack, err, result.Err())
}

// timeLending returns the servers that it has killed.
func (s *standIns) timeLending(ctx context.Context, out io.Writer) (dead []string, _ error) {
	began, first := time.Now(), s.cluster.Servers[0]
	for _, p := range s.cluster.Servers {
		if p.Name != first.Name && (!s.zone || p.Zone != first.Zone) {
			continue
		}
		if err := s.cluster.Kill(p.Name); err != nil {
			return dead, err
		}
		dead = append(dead, p.Name)
	}
	status, err := s.await(ctx, "lending", func(status *api.Status) bool {
		return !slices.ContainsFunc(status.Servers, func(v api.Server) bool { return v.Routes > 0 && slices.Contains(dead, v.Name) })
	})
	if err != nil {
		return dead, err
	}
	lent := time.Since(began)
	if _, err := s.await(ctx, "settling", bearsAFault); err != nil {
		return dead, err
	}
	_, err = fmt.Fprintf(out, "%d of %d servers killed: %d routes were lent after %.1f s, and could bear a fault after %.1f s\n",
		len(dead), s.servers, status.Routes.Lent, lent.Seconds(), time.Since(began).Seconds())
	return dead, err
}

func bearsAFault(s *api.Status) bool { return s.Routes.Exposed+s.Routes.Refusing == 0 }

func (s *standIns) timeHandBack(ctx context.Context, out io.Writer, dead []string) error {
	began := time.Now()
	for _, name := range dead {
		if err := s.cluster.Restart(name); err != nil {
			return err
		}
	}
	complete := func(status *api.Status) bool { return status.Routes.Complete == status.Routes.Total }
	if _, err := s.await(ctx, "handing back", complete); err != nil {
		return err
	}
	_, err := fmt.Fprintf(out, "restarted: every route was back and complete after %.1f s\n", time.Since(began).Seconds())
	return err
}

// await returns the first status that passes a test.
func (s *standIns) await(ctx context.Context, what string, done func(*api.Status) bool) (*api.Status, error) {
	for giveUp := time.Now().Add(standInLimit); bench.Sleep(ctx, standInPoll); {
		status, err := s.operator.Status()
		if err != nil || done(status) {
			return status, err
		}
		if time.Now().After(giveUp) {
			return nil, fmt.Errorf("%s took over %v: the routes are %+v", what, standInLimit, status.Routes)
		}
	}
	return nil, ctx.Err()
}
