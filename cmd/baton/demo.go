package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
)

type demoOptions struct {
	storm   storm.Options
	cluster local.Options
	json    bool
}

func demoCommand() *cobra.Command {
	o := demoOptions{storm: storm.Default()}
	cmd := &cobra.Command{
		Use:     "demo",
		Short:   "Hand 5,000 routes over at one instant under load while a server dies, and check every answer",
		Example: "  baton demo\n  baton demo --servers 6 --buckets 500 --rate 200 --fault pause",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			followKeys(cmd.Flags(), &o.storm.Workload)
			return o.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f, s := cmd.Flags(), &o.storm
	f.IntVar(&o.cluster.Servers, "servers", storm.Servers, "the number of servers")
	f.DurationVar(&s.Skew, "skew", s.Skew, "the span over which their clocks are spread")
	f.StringArrayVar(&o.cluster.Settings, "set", nil, "a cluster setting, as `NAME=VALUE`")
	f.StringVar(&o.cluster.Dir, "dir", "", "where to make the cluster's temporary directory (default $TMPDIR)")
	f.Float64Var(&s.Rate, "rate", 0, "requests a second")
	f.Float64Var(&s.Share, "share", s.Share, "the load as a share of the capacity, which is measured first")
	f.IntVar(&s.Replace, "replace", s.Replace, "how many owners of each route change; 0 moves nothing")
	f.StringVar((*string)(&s.Fault), "fault", string(s.Fault), "what happens to one server at the boundary: kill, pause, cut, slow or none")
	f.DurationVar(&s.Loan, "loan", 0, "lend the routes, and hand them back after this long")
	f.DurationVar(&s.Outage, "outage", s.Outage, "how long that server stays away")
	f.BoolVar(&s.AvoidVictim, "avoid-victim", false, "keep plain clients off that server even if it is killed")
	f.BoolVar(&s.SecondMove, "second-move", s.SecondMove, "order another move before the first is complete")
	f.BoolVar(&o.json, "json", false, "print the result as JSON")
	workloadFlags(f, &s.Workload, &s.Client)
	cmd.MarkFlagsMutuallyExclusive("rate", "share")
	return cmd
}

func (o *demoOptions) run(ctx context.Context, stdout, stderr io.Writer) (err error) {
	if err := o.storm.Validate(); err != nil {
		return err
	}
	if o.cluster.Servers < 3+o.storm.Replace {
		return fmt.Errorf("replacing %d owners takes at least %d servers", o.storm.Replace, 3+o.storm.Replace)
	}
	if o.cluster.Binary, err = os.Executable(); err != nil {
		return err
	}
	port, release, err := local.FreePorts(local.PortsFor(o.cluster.Servers))
	if err != nil {
		return err
	}
	defer release()
	if o.cluster.Dir, err = os.MkdirTemp(o.cluster.Dir, "baton-demo-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.cluster.Dir)) }()

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	o.cluster.Port, o.cluster.Skew, o.cluster.Died = port, o.storm.Skew, abort
	o.storm.Say, o.storm.Progress = func(line string) { _, _ = fmt.Fprintln(stderr, line) }, stepPrinter(stderr)
	o.storm.Say(fmt.Sprintf("Starting %d servers, their clocks spread over %v, in %s.", o.cluster.Servers, o.cluster.Skew, o.cluster.Dir))
	cluster, err := local.Start(ctx, o.cluster)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	// A cluster that is overloaded or frozen can keep the storm's calls waiting for many seconds.
	figures, err := unlessStopped(ctx, func() (*storm.Figures, error) { return storm.Run(ctx, cluster, o.storm) })
	if figures == nil {
		return err
	}
	return conclude(stdout, o.json, figures, figures.String(), figures.History, err)
}
