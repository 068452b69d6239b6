package main

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
)

const codingClients = 128

// coding measures what coding a file costs, and how fast a lost server's shards are rebuilt.
type coding struct {
	code             string
	servers, rebuild int
	after, warm      time.Duration
	pace             bench.Pace
	share            float64
	refill, cost     bool

	cluster  *local.Running
	operator *admin.Client
	bench    *bench.Bench
	began    time.Time // when the first file was written
}

func codingCommand() *cobra.Command {
	var c coding
	cmd := &cobra.Command{
		Use:   "coding",
		Short: "Have files coded, destroy a server, and time the rebuild of its shards",
		Long:  "$BATON names the program (default ./baton). Files have 300 KB on average, and every answer is checked.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return c.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	f := cmd.Flags()
	f.IntVar(&c.servers, "servers", 12, "how many servers")
	f.StringVar(&c.code, "code", "auto", "the setting `code`")
	f.DurationVar(&c.after, "code-after", 3*time.Second, "the setting code-after")
	f.Float64Var(&c.pace.Rate, "rate", 0, "requests a second during the rebuild")
	f.DurationVar(&c.warm, "warm-up", 10*time.Second, "how long the load runs before the server is destroyed")
	f.IntVar(&c.rebuild, "rebuild", 10_000, "how many `files` to code first")
	f.Float64Var(&c.share, "share", 0, "the load during a rebuild, as a share of the capacity, which is measured first")
	f.BoolVar(&c.cost, "cost", false, "in place of a rebuild, print the CPU that coding each of its files takes")
	f.BoolVar(&c.refill, "refill", false, "in a rebuild, start the server again with no pieces")
	return cmd
}

// codingWorkload saves a file three times on average, and then leaves it.
func codingWorkload() bench.Workload {
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Size, w.Tail = 100, 20, 20, 300_000, 1
	w.Puts, w.Deletes, w.Heads, w.Lists = 0.22, 0, 0, 0
	w.NewKeys, w.Editing = 1.0/3, 300
	return w
}

func (c *coding) run(ctx context.Context, out io.Writer) error {
	port, release, err := local.FreePorts(local.PortsFor(c.servers))
	if err != nil {
		return err
	}
	defer release()
	settings := []string{"grace=1s", "code=" + c.code, "code-after=" + c.after.String(), "replace-after=5s"}
	o := local.Options{Binary: program(), Servers: c.servers, Port: port, Settings: settings}
	if o.Dir, err = os.MkdirTemp("", "baton-coding-"); err != nil {
		return err
	}
	return errors.Join(c.runIn(ctx, o, out), os.RemoveAll(o.Dir))
}

func (c *coding) runIn(ctx context.Context, o local.Options, out io.Writer) (err error) {
	if c.cluster, err = local.Start(ctx, o); err != nil {
		return err
	}
	defer c.cluster.Stop()
	var hangUp func()
	if c.operator, hangUp, err = storm.Operator(c.cluster.Cluster); err != nil {
		return err
	}
	defer hangUp()
	target := storm.Target(c.cluster, bench.Plain)
	target.Endpoints = target.Endpoints[:c.servers-1]
	if c.bench, err = bench.New(target, codingWorkload()); err != nil {
		return err
	}
	defer c.bench.Close()
	c.began = time.Now()
	if err := errors.Join(c.bench.Prepare(ctx, nil), c.bench.Grow(ctx, c.rebuild)); err != nil {
		return err
	}
	if err := c.measureRebuild(ctx, out); err != nil {
		return err
	}
	_, err = c.bench.Verify(ctx, history.PromisedRefusal, nil)
	return err
}
