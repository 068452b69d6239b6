package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
)

const (
	refilled    = "s1"
	refillLimit = 30 * time.Second
)

// refill measures how fast a server with an emptied disk gets its pieces back, and what clients see of that.
type refill struct {
	size, files int
	share       float64
	dead        bool

	cluster  *local.Running
	operator *admin.Client
	bench    *bench.Bench
}

func refillCommand() *cobra.Command {
	var r refill
	cmd := &cobra.Command{
		Use:   "refill",
		Short: "Empty the disk of one of six servers, first with no load and then under load, and time its repair",
		Long:  "$BATON names the program (default ./baton).",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return r.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	cmd.Flags().IntVar(&r.size, "size", 300_000, "the `bytes` in each file")
	cmd.Flags().IntVar(&r.files, "files", 20_000, "how many files are written first, and then left alone")
	cmd.Flags().Float64Var(&r.share, "share", 0.7, "the load as a share of the capacity, which is measured first")
	cmd.Flags().BoolVar(&r.dead, "dead", false, "leave the server dead under load, and time the others' rebuilding of its pieces")
	return cmd
}

func (r *refill) run(ctx context.Context, out io.Writer) (err error) {
	port, release, err := local.FreePorts(local.PortsFor(local.DefaultServers))
	if err != nil {
		return err
	}
	defer release()
	o := local.Options{Binary: program(), Port: port, Settings: []string{"grace=2s"}}
	if r.dead {
		o.Settings = append(o.Settings, "replace-after=5s")
	}
	if o.Dir, err = os.MkdirTemp("", "baton-refill-"); err != nil {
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
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Size, w.Puts, w.Deletes, w.Heads, w.Lists, w.NewKeys = 200, 10, 10, int64(r.size), 0.22, 0, 0, 0, 0
	if r.bench, err = bench.New(storm.Target(r.cluster, bench.Plain), w); err != nil {
		return err
	}
	defer r.bench.Close()
	if err := errors.Join(r.bench.Prepare(ctx, nil), r.bench.Grow(ctx, r.files)); err != nil {
		return err
	}
	return r.measure(ctx, out)
}

func (r *refill) measure(ctx context.Context, out io.Writer) error {
	idle, _, err := r.repair(ctx)
	if err != nil {
		return err
	}
	closed := bench.Pace{Workers: 128}
	r.bench.Run(ctx, closed, 10*time.Second) // until space is being reused
	capacity := r.bench.Run(ctx, closed, 10*time.Second).Rate

	load := r.bench.Start(ctx, bench.Pace{Rate: r.share * capacity})
	bench.Sleep(ctx, 5*time.Second)
	calmFrom := time.Now()
	bench.Sleep(ctx, 20*time.Second)
	calmUntil := time.Now()
	repair := r.repair
	if r.dead {
		repair = r.rebuild
	}
	loaded, from, err := repair(ctx)
	until, result := time.Now(), load.Stop()
	if err != nil {
		return err
	}
	calm, during := result.Between(calmFrom, calmUntil), result.Between(from, until)
	_, _ = fmt.Fprintf(out, "idle %.0f MB/s; at %.0f of %.0f a second %.0f MB/s for %.1f s; p50, p99 and p99.9 calm %.1f %.0f %.0f ms, during %.1f %.0f %.0f ms\n",
		idle, r.share*capacity, capacity, loaded, until.Sub(from).Seconds(), calm.P50, calm.P99, calm.P999, during.P50, during.P99, during.P999)
	_, _ = fmt.Fprintf(out, "p99.9 in the first second %.0f ms, and after it %.0f ms\n",
		result.Between(from, from.Add(time.Second)).P999, result.Between(from.Add(time.Second), until).P999)
	_, err = r.bench.Verify(ctx, history.PromisedRefusal, nil)
	return errors.Join(err, result.Err())
}

// repair empties the server's disk. It returns the MB a second that it then fetches, until it is complete or for refillLimit.
func (r *refill) repair(ctx context.Context) (rate float64, began time.Time, _ error) {
	p := r.cluster.Process(refilled)
	if err := errors.Join(r.cluster.Kill(refilled), os.RemoveAll(p.Dir), r.cluster.Restart(refilled), r.cluster.AwaitReady(ctx, refilled)); err != nil {
		return 0, began, err
	}
	return r.timeRepair(ctx, 0, *p)
}

// rebuild kills the server. It returns the MB a second that the others fetch together, once it has been replaced.
func (r *refill) rebuild(ctx context.Context) (rate float64, began time.Time, _ error) {
	others := slices.DeleteFunc(slices.Clone(r.cluster.Servers), func(p local.Process) bool { return p.Name == refilled })
	before, err := fetchedByAll(others)
	if err := errors.Join(err, r.cluster.Kill(refilled)); err != nil {
		return 0, began, err
	}
	const begun = 10e6 // more than the copies that writers' last calls missed
	for fetched, giveUp := before, time.Now().Add(refillLimit); fetched < before+begun && bench.Sleep(ctx, 100*time.Millisecond); {
		if fetched, err = fetchedByAll(others); err != nil || time.Now().After(giveUp) {
			return 0, began, errors.Join(errors.New("no rebuilding has begun"), err)
		}
	}
	before, err = fetchedByAll(others)
	if err != nil {
		return 0, began, err
	}
	return r.timeRepair(ctx, before, others...)
}

func (r *refill) timeRepair(ctx context.Context, before float64, servers ...local.Process) (rate float64, began time.Time, _ error) {
	began = time.Now()
	for time.Since(began) < refillLimit && bench.Sleep(ctx, 100*time.Millisecond) {
		status, err := r.operator.Status()
		if err != nil {
			return 0, began, err
		}
		if status.Groups.Short == 0 && time.Since(began) > time.Second {
			break
		}
	}
	fetched, err := fetchedByAll(servers)
	return (fetched - before) / 1e6 / time.Since(began).Seconds(), began, err
}

const repairBytes = "baton_repair_bytes_total"

func fetchedByAll(servers []local.Process) (float64, error) { return sumOf(servers, repairBytes) }

func sumOf(servers []local.Process, name string) (sum float64, _ error) {
	for _, p := range servers {
		value, err := counter(p.Monitor, name)
		if err != nil {
			return 0, err
		}
		sum += value
	}
	return sum, nil
}

// counter returns the value of a server's metric that has no labels.
func counter(monitor, name string) (float64, error) {
	response, err := http.Get(monitor + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindSubmatch(text)
	if match == nil {
		return 0, errors.Join(errors.New("the server has no metric "+name), err)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}
