package storm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/abandon"
	"baton.example/baton/internal/sys/inject"
)

// Demo is a storm on a cluster of its own, in a temporary directory under Cluster.Dir.
type Demo struct {
	Storm   Options
	Cluster local.Options
	// Cores, if set, holds the cluster's processes to some cores. It is a list as taskset takes it, such as 0-7.
	Cores   string
	LivedIn bool
	JSON    bool
}

// Run prints its progress to stderr, and the figures and the verdict to stdout.
// The servers run this same program, unless Cluster.Binary names another.
func (d *Demo) Run(ctx context.Context, stdout, stderr io.Writer) (err error) {
	if err := d.Storm.Validate(); err != nil {
		return err
	}
	if d.Cluster.Servers < 3+d.Storm.Replace {
		return fmt.Errorf("replacing %d owners takes at least %d servers", d.Storm.Replace, 3+d.Storm.Replace)
	}
	if d.Cluster.Binary == "" {
		if faultKinds()[d.Storm.Fault].injected && !inject.Enabled {
			return fmt.Errorf("the fault %s needs a program built with `go build -tags inject`", d.Storm.Fault)
		}
		if d.Cluster.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if d.Cores != "" {
		d.Cluster.Adjust = func(p *local.Process) { p.Command = append([]string{"taskset", "-c", d.Cores}, p.Command...) }
	}
	port, release, err := local.FreePorts(local.PortsFor(d.Cluster.Servers))
	if err != nil {
		return err
	}
	defer release()
	if d.Cluster.Dir, err = os.MkdirTemp(d.Cluster.Dir, "baton-demo-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(d.Cluster.Dir)) }()

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	d.Cluster.Port, d.Cluster.Skew, d.Cluster.Died = port, d.Storm.Skew, abort
	d.Storm.Say, d.Storm.Progress = func(line string) { _, _ = fmt.Fprintln(stderr, line) }, bench.StepPrinter(stderr)
	d.Storm.Say(fmt.Sprintf("Starting %d servers, their clocks spread over %v, in %s.", d.Cluster.Servers, d.Cluster.Skew, d.Cluster.Dir))
	var cluster *local.Running
	if d.LivedIn {
		if d.Storm.Fleet, err = StartLivedIn(ctx, d.Cluster, d.Storm.Workload); err != nil {
			return err
		}
		defer d.Storm.Fleet.Stop()
		cluster = d.Storm.Fleet.Running
	} else if cluster, err = local.Start(ctx, d.Cluster); err != nil {
		return err
	}
	defer cluster.Stop()
	// A cluster that is overloaded or frozen can keep the storm's calls waiting for many seconds.
	figures, err := abandon.OnCancel(ctx, func() (*Figures, error) { return Run(ctx, cluster, d.Storm) })
	if figures == nil {
		return err
	}
	return bench.Conclude(stdout, d.JSON, figures, figures.String(), figures.History, err)
}
