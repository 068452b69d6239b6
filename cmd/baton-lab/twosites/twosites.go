// Package twosites measures events and a standby, with a long link between two network namespaces.
package twosites

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
)

// patience only turns a hang into a failure.
const patience = 5 * time.Minute

type options struct {
	program                       string
	servers, workers, rounds, mtu int
	eastCores, westCores          string
	roundTrip, span, cut          time.Duration
	steps, settings, workerFlags  []string
	storm                         storm.Options
}

// Command returns baton-lab standby, which measures a program.
func Command(program string) *cobra.Command {
	o := options{program: program, storm: storm.Default()}
	o.storm.SecondMove, o.storm.Workload.Tricklers = false, 0
	cmd := &cobra.Command{
		Use:   "standby",
		Short: "Time events, and a standby's lag, cost, catching up and switch, over a long link",
		Long: "$BATON names the program (default ./baton). It needs user namespaces, /dev/net/tun and iproute2.\n" +
			"The primary is east, and the standby is west. Their data is under $TMPDIR.",
		Args: cobra.NoArgs,
	}
	cmd.AddCommand(relayCommand())
	f, w := cmd.Flags(), &o.storm.Workload
	f.StringSliceVar(&o.steps, "steps", []string{"events", "calm", "storm", "cut"}, "what to time before the switch")
	f.IntVar(&o.servers, "servers", local.DefaultServers, "how many servers each site has")
	f.IntVar(&o.workers, "workers", 2, "how many workers to run")
	f.StringArrayVar(&o.workerFlags, "worker-flag", nil, "a further `flag` for baton standby run")
	f.StringArrayVar(&o.settings, "set", nil, "a setting of both clusters, as `NAME=VALUE`")
	f.StringVar(&o.eastCores, "east-cores", "", "the `list` of cores for east's processes")
	f.StringVar(&o.westCores, "west-cores", "", "the `list` of cores for west's processes, the workers and the link")
	f.DurationVar(&o.roundTrip, "round-trip", 80*time.Millisecond, "between the sites")
	f.IntVar(&o.mtu, "mtu", 9000, "the link's largest packet, in bytes")
	f.DurationVar(&o.span, "span", 20*time.Second, "how long each calm load runs")
	f.IntVar(&o.rounds, "rounds", 2, "how often to run the calm load without workers, and then with them")
	f.DurationVar(&o.cut, "cut", 10*time.Minute, "how long the link is cut")
	f.Float64Var(&o.storm.Share, "share", 0.7, "the load, as a share of east's capacity")
	f.Float64Var(&o.storm.Rate, "rate", 0, "the load in calls a second, instead of --share")
	f.IntVar(&w.Buckets, "buckets", 2500, "how many buckets to make")
	f.Int64Var(&w.Size, "size", 12_000, "the mean size of a file, in bytes")
	f.Float64Var(&w.Tail, "tail", 1, "the sigma of the log-normal sizes")
	f.Float64Var(&w.NewKeys, "new-keys", w.NewKeys, "the share of PUTs that go to a new key")
	unshared := f.Bool("unshared", false, "")
	f.Lookup("unshared").Hidden = true
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := o.validate(); err != nil {
			return err
		}
		if !*unshared {
			return runUnshared(cmd.Context())
		}
		return (&trial{options: o, out: cmd.OutOrStdout()}).run(cmd.Context())
	}
	return cmd
}

func (o options) validate() error {
	for _, name := range o.steps {
		if steps()[name] == nil {
			return fmt.Errorf("there is no step %q", name)
		}
	}
	if o.workers < 2 {
		return errors.New("it takes two workers, since the storm kills one")
	}
	return o.storm.Validate()
}

// runUnshared runs the command again in a network namespace, so that the machine's own network stays as it is.
func runUnshared(ctx context.Context) error {
	cmd := command(ctx, append([]string{"unshare", "--map-root-user", "--net"}, os.Args...), "--unshared")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd.Run()
}

type trial struct {
	options
	out        io.Writer
	dir        string
	link       *link
	east, west *site
	load       *bench.Bench
	running    []*exec.Cmd // the workers
}

func (t *trial) say(format string, args ...any) { _, _ = fmt.Fprintf(t.out, format+"\n", args...) }

func (t *trial) run(ctx context.Context) (err error) {
	if t.dir, err = os.MkdirTemp("", "baton-standby-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(t.dir)) }()
	if t.link, err = startLink(ctx, t.options); err != nil {
		return err
	}
	defer kill(t.link.relay)
	if t.east, err = t.startSite(ctx, "east", eastHost, pinned(t.eastCores)); err != nil {
		return err
	}
	defer t.east.Stop()
	if t.west, err = t.startSite(ctx, "west", westHost, append(t.link.enterWest(), pinned(t.westCores)...)); err != nil {
		return err
	}
	defer t.west.Stop()
	defer t.stopWorkers()
	if t.load, err = bench.New(storm.Target(t.east.Running, bench.Plain), t.storm.Workload); err != nil {
		return err
	}
	defer t.load.Close()
	if err := t.prepare(ctx); err != nil {
		return err
	}
	for _, name := range t.steps {
		if err := steps()[name](t, ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return t.finish(ctx)
}

// atWest prepares a run of the program there.
func (t *trial) atWest(ctx context.Context, args ...string) *exec.Cmd {
	return command(ctx, t.west.prefix, append([]string{t.program}, args...)...)
}

// startAtWest sends the program's log to a file that is named after its command.
func (t *trial) startAtWest(ctx context.Context, args ...string) (*exec.Cmd, error) {
	log, err := os.OpenFile(filepath.Join(t.dir, args[0]+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := t.atWest(ctx, args...)
	cmd.Stderr = log
	return cmd, cmd.Start()
}

// attach starts the workers that are missing, and waits until the standby has caught up.
func (t *trial) attach(ctx context.Context) error {
	run := slices.Concat([]string{"standby", "run", "--from", t.east.File, "--to", t.west.File}, t.workerFlags)
	for len(t.running) < t.workers {
		worker, err := t.startAtWest(ctx, run...)
		if err != nil {
			return err
		}
		t.running = append(t.running, worker)
	}
	for began := time.Now(); bench.Sleep(ctx, lagPoll); {
		resolved, err := t.resolved(ctx)
		if resolved.After(began) {
			return nil
		}
		if time.Since(began) > patience {
			return errors.Join(fmt.Errorf("the standby has not caught up in %v", patience), err)
		}
	}
	return ctx.Err()
}

func (t *trial) stopWorkers() {
	for _, worker := range t.running {
		kill(worker)
	}
	t.running = nil
}

func (t *trial) resolved(ctx context.Context) (time.Time, error) {
	var status struct{ Resolved time.Time }
	out, err := output(t.atWest(ctx, "standby", "status", "--to", t.west.File, "--json"))
	if err == nil {
		err = json.Unmarshal(out, &status)
	}
	return status.Resolved, err
}

const lagPoll = 200 * time.Millisecond

// watchLag begins when the standby is current. The lag goes on growing while its status cannot be read.
func (t *trial) watchLag(ctx context.Context) (stop func() string) {
	ctx, cancel := context.WithCancel(ctx)
	summary := make(chan bench.Waits, 1)
	go func() {
		var lags []time.Duration
		for last := time.Now(); bench.Sleep(ctx, lagPoll); lags = append(lags, time.Since(last)) {
			if resolved, err := t.resolved(ctx); err == nil && !resolved.IsZero() {
				last = resolved
			}
		}
		summary <- bench.SummarizeWaits(lags)
	}()
	return func() string {
		cancel()
		lag := <-summary
		return fmt.Sprintf("lag: median %.1f s, longest %.1f s", lag.P50/1000, lag.Max/1000)
	}
}
