package main

import (
	"context"
	"errors"
	"fmt"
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

// coding measures what erasure coding costs the main job, and how fast a lost server's shards are rebuilt.
type coding struct {
	code, saves         string
	servers, rebuild    int
	after, warm, length time.Duration
	pace                bench.Pace
	share               float64
	refill, cost        bool

	cluster  *local.Running
	operator *admin.Client
	bench    *bench.Bench
	began    time.Time // when the first file was written
}

func codingCommand() *cobra.Command {
	var c coding
	cmd := &cobra.Command{
		Use:   "coding",
		Short: "Run the main job while files are coded, and print its rate, its waits and what was coded and stored",
		Long:  "$BATON names the program (default ./baton). Files have 300 KB on average, and every answer is checked.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return c.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	f := cmd.Flags()
	f.IntVar(&c.servers, "servers", 12, "how many servers")
	f.StringVar(&c.code, "code", "auto", "the setting `code`")
	f.DurationVar(&c.after, "code-after", 3*time.Second, "the setting code-after")
	f.StringVar(&c.saves, "saves", "bursts", "bursts: a file is saved three times on average, and then left; zipf: 2,000 files are overwritten")
	f.Float64Var(&c.pace.Rate, "rate", 0, "requests a second; 0 is as many as 128 clients get")
	f.DurationVar(&c.warm, "warm-up", 10*time.Second, "how long the load runs before it is measured")
	f.DurationVar(&c.length, "duration", 15*time.Second, "how long it is measured")
	f.IntVar(&c.rebuild, "rebuild", 0, "instead, code this many `files`, destroy a server, and time the rebuild")
	f.Float64Var(&c.share, "share", 0, "the load during a rebuild, as a share of the capacity, which is measured first")
	f.BoolVar(&c.cost, "cost", false, "in place of a rebuild, print the CPU that coding each of its files takes")
	f.BoolVar(&c.refill, "refill", false, "in a rebuild, start the server again with no pieces")
	return cmd
}

func (c *coding) workload() (bench.Workload, error) {
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Size, w.Tail = 100, 20, 20, 300_000, 1
	w.Puts, w.Deletes, w.Heads, w.Lists, w.NewKeys = 0.22, 0, 0, 0, 0
	switch c.saves {
	case "bursts":
		w.NewKeys, w.Editing = 1.0/3, 300
	case "zipf":
	default:
		return w, errors.New("--saves must be bursts or zipf")
	}
	return w, nil
}

func (c *coding) run(ctx context.Context, out io.Writer) error {
	w, err := c.workload()
	if err != nil {
		return err
	}
	port, release, err := local.FreePorts(local.PortsFor(c.servers))
	if err != nil {
		return err
	}
	defer release()
	settings := []string{"grace=1s", "code=" + c.code, "code-after=" + c.after.String(), "replace-after=5s"}
	if c.rebuild == 0 {
		settings = append(settings, "renew-every=5s") // every piece is swept within the run
	}
	o := local.Options{Binary: program(), Servers: c.servers, Port: port, Settings: settings}
	if o.Dir, err = os.MkdirTemp("", "baton-coding-"); err != nil {
		return err
	}
	return errors.Join(c.runIn(ctx, o, w, out), os.RemoveAll(o.Dir))
}

func (c *coding) runIn(ctx context.Context, o local.Options, w bench.Workload, out io.Writer) (err error) {
	if c.cluster, err = local.Start(ctx, o); err != nil {
		return err
	}
	defer c.cluster.Stop()
	var hangUp func()
	if c.operator, hangUp, err = storm.Operator(c.cluster.Cluster); err != nil {
		return err
	}
	defer hangUp()
	target, measure := storm.Target(c.cluster, bench.Plain), c.measureLoad
	if c.rebuild > 0 {
		target.Endpoints, measure = target.Endpoints[:c.servers-1], c.measureRebuild
	}
	if c.bench, err = bench.New(target, w); err != nil {
		return err
	}
	defer c.bench.Close()
	c.began = time.Now()
	if err := errors.Join(c.bench.Prepare(ctx, nil), c.bench.Grow(ctx, c.rebuild)); err != nil {
		return err
	}
	if err := measure(ctx, out); err != nil {
		return err
	}
	_, err = c.bench.Verify(ctx, history.PromisedRefusal, nil)
	return err
}

// spent is what the servers have done since they started.
type spent struct{ saved, coded float64 }

func (c *coding) spent() (spent, error) {
	coded, err := sumOf(c.cluster.Servers, "baton_coded_bytes_total")
	return spent{float64(c.bench.Written()), coded}, err
}

func (c *coding) measureLoad(ctx context.Context, out io.Writer) error {
	if c.pace.Rate == 0 {
		c.pace.Workers = codingClients
	}
	warm := c.bench.Run(ctx, c.pace, c.warm)
	before, errBefore := c.spent()
	r := c.bench.Run(ctx, c.pace, c.length)
	after, errAfter := c.spent()
	status, err := c.operator.Status()
	if err := errors.Join(warm.Err(), r.Err(), errBefore, errAfter, err); err != nil {
		return err
	}
	saved, s := after.saved-before.saved, status.Storage
	_, _ = fmt.Fprintf(out, "%s code=%s after=%v: %.0f/s, %.0f us each, p50 %.1f p99 %.1f p99.9 %.1f PUT p50 %.1f ms; coded %.2f, stores %.2f, behind %.1fs\n",
		c.saves, c.code, c.after, r.Rate, r.ServerCPU, r.Waits.P50, r.Waits.P99, r.Waits.P999, r.ByKind["put"].P50,
		(after.coded-before.coded)/saved, float64(s.StoredBytes)/float64(s.FileBytes), s.Overdue.Seconds())
	return nil
}
