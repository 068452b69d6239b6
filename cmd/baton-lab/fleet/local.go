package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/cmd/baton-lab/pagecache"
	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/local"
)

const (
	localCodeAfter = 5 * time.Second
	// leastColdFiles keeps the cold files several times larger than all the caches together.
	leastColdFiles = 4000
	// ratePerCore is about what a core serves flat out. It only sizes the sets of files.
	ratePerCore = 350
)

// localRun is a whole fleet on one machine.
type localRun struct {
	servers, buckets int
	size             int64
	pace             bench.Pace
	duration         time.Duration
	cache            string
	cores, loadCores string
	settings, env    []string
	meanwhile        string
}

func localCommand() *cobra.Command {
	var l localRun
	cmd := &cobra.Command{
		Use:   "local PROGRAM",
		Short: "Run servers, a gateway and the load on this machine, and print the figures on the last line",
		Long:  "PROGRAM is any build of baton. Its data goes under $TMPDIR. Several runs can share a machine.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return l.run(cmd.Context(), args[0], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.IntVar(&l.servers, "servers", 12, "how many servers")
	f.IntVar(&l.buckets, "buckets", 8000, "how many buckets")
	f.Int64Var(&l.size, "size", 300_000, "the mean size of a file, in bytes")
	f.Float64Var(&l.pace.Rate, "rate", 0, "calls a second; 0 is flat out")
	f.IntVar(&l.pace.Workers, "workers", 64, "the clients of a run that is flat out")
	f.DurationVar(&l.duration, "duration", 20*time.Second, "how long to measure, once the load has reached its steady state")
	f.StringVar(&l.cache, "cache", "32MiB", "each server's cache")
	f.StringVar(&l.cores, "cores", "", "the cores of the cluster and the gateway, such as 0-3 (default all)")
	f.StringVar(&l.loadCores, "load-cores", "", "the cores of the load; needed with --cores")
	f.StringArrayVar(&l.settings, "set", nil, "a further setting of the cluster, as `NAME=VALUE`")
	f.StringArrayVar(&l.env, "env", nil, "a variable for the servers alone, as `NAME=VALUE`")
	f.StringVar(&l.meanwhile, "meanwhile", "", "a shell `command` to start with the measurement, such as a profiler; it gets $BATON_CLUSTER and $GATEWAY_MONITOR")
	cmd.MarkFlagsRequiredTogether("cores", "load-cores")
	return cmd
}

func (l *localRun) run(ctx context.Context, program string, stdout, stderr io.Writer) (err error) {
	if err := errors.Join(l.pace.Validate(), pin(l.cores)); err != nil {
		return err
	}
	workload := bench.OldFleet(cmp.Or(l.pace.Rate, ratePerCore*float64(runtime.GOMAXPROCS(0))), localCodeAfter)
	workload.Buckets, workload.Size, workload.ColdFiles = l.buckets, l.size, max(workload.ColdFiles, leastColdFiles)
	dir, err := os.MkdirTemp("", "fleet")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	port, release, err := local.FreePorts(local.PortsFor(l.servers))
	if err != nil {
		return err
	}
	defer release()
	cluster, err := local.Start(ctx, local.Options{
		Binary: program, Dir: dir, Servers: l.servers, Port: port, Skew: storm.Skew, Adjust: l.adjust,
		Settings: settings(localCodeAfter, l.settings),
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	target := storm.Target(cluster, bench.Plain)
	target.Direct = false
	if target.Endpoints, target.Proxies, err = storm.StartGateways(ctx, cluster, program, 1); err != nil {
		return err
	}
	if err := pin(l.loadCores); err != nil {
		return err
	}
	debug.SetGCPercent(400)
	b, err := bench.New(target, workload)
	if err != nil {
		return err
	}
	defer b.Close()
	if err := age(ctx, b, cluster.Cluster, stderr); err != nil {
		return err
	}
	return l.measure(ctx, b, cluster, stdout, stderr)
}

func (l *localRun) adjust(p *local.Process) {
	if p.Endpoint != "" {
		p.Command = slices.Concat([]string{"env"}, l.env, p.Command, []string{"--cache", l.cache})
	}
}

// pin moves this process, and so the children that it starts from now on, to some cores.
func pin(cores string) error {
	if cores == "" {
		return nil
	}
	if said, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", cores, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset %s: %w: %s", cores, err, said)
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}

// age writes the files, and waits until they are coded.
func age(ctx context.Context, b *bench.Bench, cluster *local.Cluster, stderr io.Writer) error {
	operator, hangUp, err := storm.Operator(cluster)
	if err != nil {
		return err
	}
	defer hangUp()
	progress := bench.StepPrinter(stderr)
	if err := b.CreateBuckets(ctx, b.Buckets(), progress); err != nil {
		return err
	}
	if err := b.Prepare(ctx, progress); err != nil {
		return err
	}
	return storm.AwaitCoding(ctx, operator, func(line string) { _, _ = fmt.Fprintln(stderr, line) })
}

func (l *localRun) measure(ctx context.Context, b *bench.Bench, cluster *local.Running, stdout, stderr io.Writer) error {
	evicting, stop := context.WithCancel(ctx)
	defer stop()
	for _, server := range cluster.Servers {
		go pagecache.KeepEvicting(evicting, server.Dir+"/pieces", evictEvery)
	}
	// Coding reaches its steady state only once the first saves have come of age.
	warmUp := b.Run(ctx, l.pace, 2*localCodeAfter)
	meanwhile := exec.CommandContext(ctx, "sh", "-c", l.meanwhile)
	meanwhile.Env = append(os.Environ(), "BATON_CLUSTER="+cluster.File, "GATEWAY_MONITOR="+cluster.Gateways[0].Monitor)
	meanwhile.Stdout, meanwhile.Stderr = stderr, stderr
	if err := meanwhile.Start(); err != nil {
		return err
	}
	r := b.Run(ctx, l.pace, l.duration)
	stop()
	if err := errors.Join(meanwhile.Wait(), ctx.Err()); err != nil {
		return err
	}
	report, err := b.Verify(ctx, history.PromisedRefusal, bench.StepPrinter(stderr))
	_, printErr := fmt.Fprintf(stdout, "%v\n\n%s\n\n%.0f calls/s, servers %.0f us, gateway %.0f us, p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, %d failed\n",
		r, bench.Verdict(report), r.Rate, r.ServerCPU, r.ProxyCPU, r.Waits.P50, r.Waits.P99, r.Waits.P999, r.Failed)
	return errors.Join(err, warmUp.Err(), r.Err(), printErr)
}
