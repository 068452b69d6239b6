package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/proto/config"
)

type benchOptions struct {
	cluster    string
	endpoints  []string
	client     bench.Client
	timeout    time.Duration
	workload   bench.Workload
	pace       bench.Pace
	duration   time.Duration
	boundary   time.Duration
	startAt    time.Time
	samples    string
	keep       bool
	json       bool
	split      time.Duration
	writeLimit byteSize
}

// benchReport is what --json prints.
type benchReport struct {
	*bench.Result
	Boundary time.Time      `json:"boundary,omitzero"`
	Span     *bench.Waits   `json:"span,omitempty"`
	Before   *bench.Waits   `json:"before,omitempty"`
	After    *bench.Waits   `json:"after,omitempty"`
	History  history.Report `json:"history"`
}

func benchCommand() *cobra.Command {
	o := benchOptions{workload: bench.DefaultWorkload()}
	cmd := &cobra.Command{
		Use:     "bench",
		Short:   "Put load on any S3 store, measure the waits and check every answer",
		Example: "  baton bench --duration 30s\n  baton bench --rate 5000 --size 300KB --tail 1.5",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			debug.SetGCPercent(400) // the generator shares its cores with the servers
			followKeys(cmd.Flags(), &o.workload)
			return o.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.AddCommand(benchCallsCommand())
	f := cmd.Flags()
	o.targetFlags(f)
	f.Float64Var(&o.pace.Rate, "rate", 0, "open loop: requests a second")
	f.IntVar(&o.pace.Workers, "workers", 128, "closed loop: the number of clients")
	f.IntVar(&o.pace.Connections, "connections", 4096, "open loop: the most requests in flight")
	f.BoolVar(&o.pace.Overload, "overload", false, "give each call one attempt, and count SlowDown apart instead of as a failure")
	f.DurationVar(&o.duration, "duration", 10*time.Second, "how long the load runs")
	f.DurationVar(&o.boundary, "boundary", 0, "also report the span from 5 s before to 25 s after this time into the load")
	f.TimeVar(&o.startAt, "start-at", time.Time{}, []string{time.RFC3339}, "begin the load at this `time`, to join that of other machines")
	f.StringVar(&o.samples, "samples", "", "save every wait in this `file`, for baton-lab scale merge")
	f.DurationVar(&o.split, "split", 0, "also report the waits before and after this time into the load")
	f.Var(&o.writeLimit, "write-limit", "end the load early once the run has sent this much, the preload included")
	f.BoolVar(&o.keep, "keep", false, "leave the files in the store")
	workloadFlags(f, &o.workload, &o.client)
	cmd.MarkFlagsMutuallyExclusive("rate", "workers")
	return cmd
}

func (o *benchOptions) targetFlags(f *pflag.FlagSet) {
	f.StringVar(&o.cluster, "cluster", os.Getenv("BATON_CLUSTER"), "a cluster.json, or a like `file` for another store (default $BATON_CLUSTER)")
	f.StringSliceVar(&o.endpoints, "endpoints", nil, "S3 `URLs` to use; without --cluster, the keys are $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")
	f.DurationVar(&o.timeout, "timeout", bench.DefaultTimeout, "the limit on one attempt")
	f.BoolVar(&o.json, "json", false, "print the result as JSON")
}

func clientFlag(f *pflag.FlagSet, client *bench.Client) {
	f.StringVar((*string)(client), "client", string(bench.Plain), "plain (any S3 client), routing (Baton's own) or both")
}

func workloadFlags(f *pflag.FlagSet, w *bench.Workload, client *bench.Client) {
	clientFlag(f, client)
	f.IntVar(&w.Buckets, "buckets", w.Buckets, "the number of buckets")
	f.StringVar(&w.Name, "bucket-prefix", w.Name, "what the buckets' names start with")
	f.IntVar(&w.Keys, "keys", w.Keys, "the number of keys in each bucket")
	f.IntVar(&w.Preload, "preload", 0, "how many of those are written beforehand (default all)")
	f.Float64Var(&w.Zipf, "zipf", w.Zipf, "the exponent of the popularity of buckets and keys; 0 is uniform")
	f.Var((*byteSize)(&w.Size), "size", "the mean size of a file, such as 4KiB or 300KB")
	f.Float64Var(&w.Tail, "tail", w.Tail, "the sigma of log-normal sizes; 0 is a fixed size, 1.5 a heavy tail")
	f.Float64Var(&w.Puts, "puts", w.Puts, "the share of PUTs; what no share claims is GETs")
	f.Float64Var(&w.Deletes, "deletes", w.Deletes, "the share of DELETEs")
	f.Float64Var(&w.Heads, "heads", w.Heads, "the share of HEADs")
	f.Float64Var(&w.Lists, "lists", w.Lists, "the share of listings")
	f.Float64Var(&w.NewKeys, "new-keys", w.NewKeys, "the share of PUTs that go to a key of their own")
	f.Float64Var(&w.HotGets, "hot-gets", 0, "the share of GETs that go to one key")
	f.Float64Var(&w.HotPuts, "hot-puts", 0, "the share of PUTs that go to that key")
	f.IntVar(&w.Tricklers, "tricklers", w.Tricklers, "extra clients that send slow uploads")
	f.Var((*byteSize)(&w.TrickleSize), "trickle-size", "the size of a slow upload")
	f.DurationVar(&w.TrickleFor, "trickle-for", w.TrickleFor, "how long a slow upload takes")
	f.IntVar(&w.Swappers, "swappers", w.Swappers, "extra clients that race with conditional writes")
	f.Uint64Var(&w.Seed, "seed", w.Seed, "the seed of the random choices")
}

// followKeys gives --preload its default.
func followKeys(f *pflag.FlagSet, w *bench.Workload) {
	if !f.Changed("preload") {
		w.Preload = w.Keys
	}
}

type byteSize int64

func (s *byteSize) String() string { return humanize.IBytes(uint64(*s)) }
func (s *byteSize) Type() string   { return "size" }

func (s *byteSize) Set(text string) error {
	n, err := config.ParseSize(text)
	if err != nil {
		return err
	}
	*s = byteSize(min(n, 1<<62))
	return nil
}

func (o *benchOptions) target() (t bench.Target, err error) {
	switch {
	case o.cluster != "":
		t, err = bench.LoadTarget(o.cluster)
	case len(o.endpoints) > 0:
		t.AccessKey, t.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	default:
		err = errors.New("name a store with --cluster or --endpoints")
	}
	if len(o.endpoints) > 0 {
		t.Endpoints = o.endpoints
	}
	t.CAFile = cmp.Or(t.CAFile, os.Getenv("AWS_CA_BUNDLE"))
	t.Client, t.Timeout = o.client, o.timeout
	return t, err
}

func (o *benchOptions) run(ctx context.Context, stdout, stderr io.Writer) error {
	if o.duration <= 0 || o.boundary != 0 && (o.boundary < bench.SpanBefore || o.boundary+bench.SpanAfter > o.duration) {
		return errors.New("--duration must be above 0, and reach from 5 s before --boundary to 25 s after it")
	}
	target, err := o.target()
	if err = errors.Join(err, o.pace.Validate()); err != nil {
		return err
	}
	b, err := bench.New(target, o.workload)
	if err != nil {
		return err
	}
	defer b.Close()
	progress := stepPrinter(stderr)
	if err := b.Prepare(ctx, progress); err != nil {
		return err
	}

	bench.Sleep(ctx, time.Until(o.startAt))
	load := b.Start(ctx, o.pace)
	_, _ = fmt.Fprintln(stderr, bench.LoadBegins+"; the times in the verdict count from", b.Epoch().UTC().Format(time.RFC3339Nano))
	o.watch(ctx, b, load, stderr)
	report := benchReport{Result: load.Stop()}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if o.samples != "" {
		if err := report.SaveSamples(o.samples); err != nil {
			return err
		}
	}
	text := report.String()
	if o.boundary != 0 {
		report.Boundary = report.Began.Add(o.boundary)
		report.Span = new(report.Around(report.Boundary))
		text += "\n" + report.Span.Row(bench.SpanLabel)
	}
	if o.split > 0 {
		split := report.Began.Add(o.split)
		report.Before, report.After = new(report.Between(report.Began, split)), new(report.Between(split, split.Add(o.duration)))
		text += "\n" + report.Before.Row("  before the split") + "\n" + report.After.Row("  after it")
	}
	report.History, err = b.Verify(ctx, history.PromisedRefusal, progress)
	if err == nil && !o.keep {
		err = b.Clean(ctx, progress)
	}
	return conclude(stdout, o.json, report, text, report.History, errors.Join(err, report.Err()))
}

// watch shows the load's progress until it is time to stop it.
func (o *benchOptions) watch(ctx context.Context, b *bench.Bench, load *bench.Load, stderr io.Writer) {
	const ticksPerSecond = 20
	end := time.Now().Add(o.duration)
	for tick := 1; bench.Sleep(ctx, min(time.Second/ticksPerSecond, time.Until(end))) && time.Until(end) > 0; tick++ {
		if o.writeLimit > 0 && b.Written() >= int64(o.writeLimit) {
			return
		}
		if tick%ticksPerSecond == 0 {
			_, _ = fmt.Fprintf(stderr, "%7.1fs %s\n", time.Since(b.Epoch()).Seconds(), load.Glance())
		}
	}
}

// conclude prints figures and a verdict. The error stays short, because the verdict has the evidence.
func conclude[T any](stdout io.Writer, asJSON bool, figures T, text string, checked history.Report, failure error) error {
	var err error
	if asJSON {
		err = json.NewEncoder(stdout).Encode(figures)
	} else {
		_, err = fmt.Fprintf(stdout, "\n%s\n\n%s\n", text, bench.Verdict(checked))
	}
	if checked.Broken > 0 {
		return fmt.Errorf("the check failed %d times, first with %q on %s", checked.Broken, checked.Violations[0].Fault, checked.Violations[0].Key)
	}
	return errors.Join(failure, err)
}

// stepPrinter prints a line when a step ends, and every two seconds before that.
func stepPrinter(w io.Writer) bench.Progress {
	var mu sync.Mutex
	last := time.Now()
	return func(step string, done, total int) {
		mu.Lock()
		defer mu.Unlock()
		if done == total || time.Since(last) > 2*time.Second {
			last = time.Now()
			_, _ = fmt.Fprintf(w, "%s: %d of %d\n", step, done, total)
		}
	}
}
