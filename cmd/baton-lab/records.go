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

const splits = 8

// recordsLab times the background work on records.
type recordsLab struct {
	files, size, loadSize, routes int
	limit                         time.Duration

	out      io.Writer
	cluster  *local.Running
	operator *admin.Client
	benches  []*bench.Bench
}

func recordsCommand() *cobra.Command {
	var r recordsLab
	jobs := map[string]func(context.Context) error{"copy": r.copyRoute, "split": r.split, "quiet": r.quiet}
	cmd := &cobra.Command{
		Use:   "records copy|split|quiet",
		Short: "Time the copying, splitting and repair of records on six servers",
		Long: `copy:  copy one large route ahead of a move, with no load, at 500 calls a second and at 70% of capacity.
split: split a bucket eight times, one after another and then with no wait between them.
quiet: measure what 20 PUTs a second cost the servers among many routes.
$BATON names the program (default ./baton).`,
		ValidArgs: []string{"copy", "split", "quiet"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, args []string) error {
			r.out = cmd.OutOrStdout()
			return r.run(cmd.Context(), jobs[args[0]])
		},
	}
	f := cmd.Flags()
	f.IntVar(&r.files, "files", 100_000, "how many files the bucket has")
	f.IntVar(&r.size, "size", 100, "the `bytes` in each of them")
	f.IntVar(&r.loadSize, "load-size", 300_000, "the `bytes` in each file of the load beside a copy")
	f.IntVar(&r.routes, "routes", 40_000, "how many routes there are, for quiet")
	f.DurationVar(&r.limit, "limit", 90*time.Second, "how long to wait for a copy, or for the splits")
	return cmd
}

func (r *recordsLab) run(ctx context.Context, job func(context.Context) error) (err error) {
	port, release, err := local.FreePorts(local.PortsFor(local.DefaultServers))
	if err != nil {
		return err
	}
	defer release()
	o := local.Options{Binary: program(), Port: port, Settings: []string{"grace=2s", "split-ops=0"}}
	if o.Dir, err = os.MkdirTemp("", "baton-records-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.Dir)) }()
	if r.cluster, err = local.Start(ctx, o); err != nil {
		return err
	}
	defer r.cluster.Stop()
	var hangUp func()
	if r.operator, hangUp, err = storm.Operator(r.cluster.Cluster); err != nil {
		return err
	}
	defer hangUp()
	err = job(ctx)
	for _, b := range r.benches {
		if err == nil {
			_, err = b.Verify(ctx, history.PromisedRefusal, nil)
		}
		b.Close()
	}
	return err
}

// prepare makes the buckets of a load that creates and deletes no file. Its answers are checked at the end.
func (r *recordsLab) prepare(ctx context.Context, buckets, keys, size int, puts float64) (*bench.Bench, error) {
	w := bench.DefaultWorkload()
	w.Name, w.Buckets, w.Keys, w.Preload = fmt.Sprint("lab", len(r.benches)), buckets, keys, keys
	w.Size, w.Puts, w.Deletes, w.Heads, w.Lists, w.NewKeys = int64(size), puts, 0, 0, 0, 0
	b, err := bench.New(storm.Target(r.cluster, bench.Plain), w)
	if err != nil {
		return nil, err
	}
	r.benches = append(r.benches, b)
	return b, b.Prepare(ctx, nil)
}

// fillBucket returns the route of a new bucket with all the files.
func (r *recordsLab) fillBucket(ctx context.Context) (api.Route, error) {
	b, err := r.prepare(ctx, 1, 1, r.size, 0)
	if err == nil {
		err = b.Grow(ctx, r.files)
	}
	routes, listErr := r.operator.Routes("")
	if err := errors.Join(err, listErr); err != nil {
		return api.Route{}, err
	}
	return routes[len(routes)-1], nil
}

func (r *recordsLab) copyRoute(ctx context.Context) error {
	route, err := r.fillBucket(ctx)
	if err != nil {
		return err
	}
	b, err := r.prepare(ctx, 200, 10, r.loadSize, 0.22)
	if err != nil {
		return err
	}
	closed := bench.Pace{Workers: 128}
	b.Run(ctx, closed, 4*time.Second) // until space is being reused
	capacity := b.Run(ctx, closed, 3*time.Second).Rate
	others := slices.DeleteFunc(slices.Clone(r.cluster.Servers), func(p local.Process) bool {
		return slices.Contains(route.Windows[0].Owners, p.Name)
	})
	for i, rate := range []float64{0.7 * capacity, 500, 0.01} {
		load := b.Start(ctx, bench.Pace{Rate: rate})
		bench.Sleep(ctx, 2*time.Second)
		calmFrom := time.Now()
		if i == 0 {
			bench.Sleep(ctx, 5*time.Second)
		}
		from := time.Now()
		copied, cpu, err := r.copyTo(ctx, route.Bucket, others[i])
		until, result := time.Now(), load.Stop()
		if err := errors.Join(err, result.Err()); err != nil {
			return err
		}
		_, _ = fmt.Fprintf(r.out, "beside %.0f calls a second, %.0f records a second; ",
			rate, copied/until.Sub(from).Seconds())
		during := result.Between(from, until)
		switch i {
		case 0:
			calm := result.Between(calmFrom, from)
			_, _ = fmt.Fprintf(r.out, "p99 and p99.9 calm %.1f %.1f ms, during %.1f %.1f ms\n",
				calm.P99, calm.P999, during.P99, during.P999)
		case 1:
			_, _ = fmt.Fprintf(r.out, "p99 during %.1f ms\n", during.P99)
		default:
			_, _ = fmt.Fprintf(r.out, "%.1f µs of all servers' CPU for each\n", cpu*1e6/copied)
		}
	}
	return nil
}

// copyTo plans a move, and cancels it once a server has copied ahead. It returns the records and the CPU seconds.
func (r *recordsLab) copyTo(ctx context.Context, bucket string, to local.Process) (copied, cpu float64, _ error) {
	const files = "baton_records_files"
	before, filesErr := counter(to.Monitor, files)
	cpuBefore, cpuErr := r.cpuSeconds()
	plan, err := r.operator.Move(api.Move{Bucket: bucket, To: to.Name, In: time.Hour})
	if err := errors.Join(filesErr, cpuErr, err); err != nil {
		return 0, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.limit)
	defer cancel()
	for copied < float64(r.files) && bench.Sleep(ctx, 100*time.Millisecond) {
		has, err := counter(to.Monitor, files)
		if err != nil {
			return 0, 0, err
		}
		copied = has - before
	}
	cpu, cpuErr = r.cpuSeconds()
	_, err = r.operator.Cancel(plan.Plan)
	return copied, cpu - cpuBefore, errors.Join(cpuErr, err)
}

func (r *recordsLab) cpuSeconds() (sum float64, _ error) {
	for _, p := range r.cluster.Servers {
		used, err := counter(p.Monitor, "process_cpu_seconds_total")
		if err != nil {
			return 0, err
		}
		sum += used
	}
	return sum, nil
}

// timed prints how long a job takes, and what it costs the servers.
func (r *recordsLab) timed(what string, job func() error) error {
	began := time.Now()
	before, beforeErr := r.cpuSeconds()
	err := job()
	after, afterErr := r.cpuSeconds()
	took, cpu := time.Since(began).Seconds(), after-before
	_, _ = fmt.Fprintf(r.out, "%s: %.1f s, and %.1f s of CPU, or %.1f%% of a core for each server\n",
		what, took, cpu, 100*cpu/took/float64(len(r.cluster.Servers)))
	return errors.Join(err, beforeErr, afterErr)
}

func (r *recordsLab) split(ctx context.Context) error {
	for _, atOnce := range []int{1, splits} {
		route, err := r.fillBucket(ctx)
		if err != nil {
			return err
		}
		err = r.timed(fmt.Sprintf("%d splits, %d at a time", splits, atOnce), func() (err error) {
			for n := 1; n <= splits && err == nil; n++ {
				_, err = r.operator.Split(api.Split{Bucket: route.Bucket})
				if err == nil && n%atOnce == 0 {
					_, err = r.operator.Wait(ctx, api.Complete, r.limit, nil)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *recordsLab) quiet(ctx context.Context) error {
	b, err := r.prepare(ctx, r.routes, 1, r.size, 1)
	if err != nil {
		return err
	}
	const span = 10 * time.Second // in which each server saves its cursors once
	bench.Sleep(ctx, span+2*time.Second)
	return errors.Join(
		r.timed("idle", func() error {
			bench.Sleep(ctx, span)
			return nil
		}),
		r.timed("20 PUTs a second", func() error { return b.Run(ctx, bench.Pace{Rate: 20}, span).Err() }))
}
