package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/proto/config"
)

type benchOptions struct {
	cluster   string
	endpoints []string
	client    bench.Client
	timeout   time.Duration
	coded     bool
	explain   bool
	bench.Session
}

const (
	awaitCodingUsage = "begin the load once the files written beforehand are coded; needs a short code-after"
	explainUsage     = "also show the waits by size, and why the slowest calls were slow"
)

func benchCommand() *cobra.Command {
	o := benchOptions{Session: bench.Session{Workload: bench.DefaultWorkload()}}
	cmd := &cobra.Command{
		Use:     "bench",
		Short:   "Put load on any S3 store, measure the waits and check every answer",
		Example: "  baton bench --duration 30s\n  baton bench --rate 5000 --size 300KB --tail 1.5",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			debug.SetGCPercent(400) // the generator shares its cores with the servers
			followKeys(cmd.Flags(), &o.Workload)
			target, err := o.target()
			if err != nil {
				return err
			}
			if o.coded {
				c, err := connect(cmd)
				if err != nil {
					return fmt.Errorf("--await-coding: %w", err)
				}
				defer c.network.Close()
				o.Age = func(ctx context.Context) error {
					return storm.AwaitCoding(ctx, c.operator, func(line string) { cmd.PrintErrln(line) })
				}
			}
			return o.Run(cmd.Context(), target, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.AddCommand(benchCallsCommand())
	f := cmd.Flags()
	o.targetFlags(f)
	f.Float64Var(&o.Pace.Rate, "rate", 0, "open loop: requests a second")
	f.Float64Var(&o.Pace.FallsTo, "falls-to", 0, "open loop: the rate from --falls-after on")
	f.DurationVar(&o.Pace.FallsAfter, "falls-after", 0, "open loop: the time into the load at which the rate falls")
	f.IntVar(&o.Pace.Workers, "workers", 128, "closed loop: the number of clients")
	f.IntVar(&o.Pace.Connections, "connections", 4096, "open loop: the most requests in flight")
	f.BoolVar(&o.Pace.Overload, "overload", false, "give each call one attempt, and count SlowDown apart instead of as a failure")
	f.DurationVar(&o.Duration, "duration", 10*time.Second, "how long the load runs")
	f.DurationVar(&o.Boundary, "boundary", 0, "also report the span from 5 s before to 25 s after this time into the load")
	f.TimeVar(&o.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "begin the load at this `time`, to join that of other machines")
	f.StringVar(&o.Samples, "samples", "", "save every wait in this `file`, for baton-lab fleet table")
	f.DurationVar(&o.Split, "split", 0, "also report the waits before and after this time into the load")
	f.Var((*byteSize)(&o.WriteLimit), "write-limit", "end the load early once the run has sent this much, the preload included")
	f.BoolVar(&o.Keep, "keep", false, "leave the files in the store")
	f.BoolVar(&o.coded, "await-coding", false, awaitCodingUsage)
	f.BoolVar(&o.explain, "explain", false, explainUsage)
	workloadFlags(f, &o.Workload, &o.client)
	cmd.MarkFlagsMutuallyExclusive("rate", "workers")
	return cmd
}

func (o *benchOptions) targetFlags(f *pflag.FlagSet) {
	f.StringVar(&o.cluster, "cluster", os.Getenv("BATON_CLUSTER"), "a cluster.json, or a like `file` for another store (default $BATON_CLUSTER)")
	f.StringSliceVar(&o.endpoints, "endpoints", nil, "S3 `URLs` to use; without --cluster, the keys are $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")
	f.DurationVar(&o.timeout, "timeout", bench.DefaultTimeout, "the limit on one attempt")
	f.BoolVar(&o.JSON, "json", false, "print the result as JSON")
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
	f.BoolVar(&w.Versioning, "versioning", false, "enable versioning in the buckets, for good, and check every version")
	f.Uint16Var(&w.KeepVersions, "keep-versions", 0,
		"have a lifecycle rule keep this many noncurrent ones, and check none")
	f.IntVar(&w.ColdFiles, "cold-files", 0, "further files that are written beforehand")
	f.Float64Var(&w.ColdGets, "cold-gets", 0, "the share of GETs that go evenly to those")
	f.Float64Var(&w.ColdPuts, "cold-puts", 0, "the share of PUTs that replace the oldest of those")
	f.IntVar(&w.RecentFiles, "recent-files", 0, "in place of --keys, this many files in all, which PUTs replace in turn")
	f.Float64Var(&w.HotGets, "hot-gets", 0, "the share of GETs that go to one key")
	f.Float64Var(&w.HotPuts, "hot-puts", 0, "the share of PUTs that go to that key")
	f.IntVar(&w.Tricklers, "tricklers", w.Tricklers, "extra clients that send slow uploads")
	f.Var((*byteSize)(&w.TrickleSize), "trickle-size", "the size of a slow upload")
	f.DurationVar(&w.TrickleFor, "trickle-for", w.TrickleFor, "how long a slow upload takes")
	f.IntVar(&w.Swappers, "swappers", w.Swappers, "extra clients that race with conditional writes")
	f.Uint64Var(&w.Seed, "seed", w.Seed, "the seed of the random choices")
}

// followKeys gives --preload and --new-keys the defaults that depend on other flags.
func followKeys(f *pflag.FlagSet, w *bench.Workload) {
	if !f.Changed("preload") {
		w.Preload = w.Keys
	}
	if w.RecentFiles > 0 && !f.Changed("new-keys") {
		w.NewKeys = 0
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
	t.Client, t.Timeout, t.Explain = o.client, o.timeout, o.explain
	return t, err
}
