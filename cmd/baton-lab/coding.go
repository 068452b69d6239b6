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
	"baton.example/baton/internal/proto/api"
)

// coding measures what erasure coding costs the main job, and how fast a lost server's shards are rebuilt.
type coding struct {
	code, saves         string
	servers, rebuild    int
	after, warm, length time.Duration
	pace                bench.Pace

	cluster  *local.Running
	operator *admin.Client
	bench    *bench.Bench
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
	f.IntVar(&c.rebuild, "rebuild", 0, "instead, code this many `files`, destroy a server, and time the rebuild; --rate adds load")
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
	// Space is freed, and every piece is swept, within the run.
	settings := []string{"grace=1s", "renew-every=5s", "code=" + c.code, "code-after=" + c.after.String(), "replace-after=5s"}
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
	if err := errors.Join(c.bench.Prepare(ctx, nil), c.bench.Grow(ctx, c.rebuild)); err != nil {
		return err
	}
	if c.pace.Rate == 0 {
		c.pace.Workers = 128
	}
	if err := measure(ctx, out); err != nil {
		return err
	}
	_, err = c.bench.Verify(ctx, history.PromisedRefusal, nil)
	return err
}

// victim is the server that a rebuild is for. No client uses it.
func (c *coding) victim() string { return c.cluster.Servers[c.servers-1].Name }

// spent is what the servers have done since they started.
type spent struct{ saved, coded, repaired float64 }

func (c *coding) spent() (s spent, _ error) {
	s.saved = float64(c.bench.Written())
	for _, p := range c.cluster.Servers {
		if c.rebuild > 0 && p.Name == c.victim() {
			continue
		}
		coded, errCoded := counter(p.Monitor, "baton_coded_bytes_total")
		repaired, errRepaired := counter(p.Monitor, "baton_repair_bytes_total")
		if err := errors.Join(errCoded, errRepaired); err != nil {
			return s, err
		}
		s.coded, s.repaired = s.coded+coded, s.repaired+repaired
	}
	return s, nil
}

func (c *coding) measureLoad(ctx context.Context, out io.Writer) error {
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

// measureRebuild counts from the last look that found nothing rebuilt, until every group is complete.
func (c *coding) measureRebuild(ctx context.Context, out io.Writer) error {
	bench.Sleep(ctx, c.after+time.Second)
	if _, err := c.operator.Wait(ctx, api.Coded, 5*time.Minute, nil); err != nil {
		return err
	}
	var load *bench.Load
	if c.pace.Rate > 0 {
		load = c.bench.Start(ctx, c.pace)
	}
	calmFrom := time.Now()
	bench.Sleep(ctx, c.warm)
	calmUntil := time.Now()
	if err := c.cluster.Kill(c.victim()); err != nil {
		return err
	}
	bench.Sleep(ctx, 4*time.Second) // in which the copies that it was about to get are made good
	before, err := c.spent()
	began := time.Now()
	for now, asked := before, began; err == nil && now.repaired == before.repaired && bench.Sleep(ctx, 20*time.Millisecond); {
		began, asked = asked, time.Now()
		now, err = c.spent()
	}
	for short := true; err == nil && short && bench.Sleep(ctx, 50*time.Millisecond); {
		var status *api.Status
		status, err = c.operator.Status()
		short = err == nil && status.Groups.Short > 0
	}
	ended := time.Now()
	after, errAfter := c.spent()
	megabytes, took := (after.repaired-before.repaired)/1e6, ended.Sub(began).Seconds()
	_, _ = fmt.Fprintf(out, "rebuilt %.0f MB in %.1f s: %.0f MB/s\n", megabytes, took, megabytes/took)
	if load != nil {
		r := load.Stop()
		calm, during := r.Between(calmFrom, calmUntil), r.Between(began, ended)
		_, _ = fmt.Fprintf(out, "at %.0f/s, p50, p99 and p99.9 calm %.1f %.1f %.1f ms, during %.1f %.1f %.1f ms\n",
			c.pace.Rate, calm.P50, calm.P99, calm.P999, during.P50, during.P99, during.P999)
		err = errors.Join(err, r.Err())
	}
	return errors.Join(err, errAfter)
}
