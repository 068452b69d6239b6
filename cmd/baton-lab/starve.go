package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/local"
)

const (
	// The capacity and the calm waits are measured for starveCalm each. The trouble then lasts for starveFor.
	starveCalm, starveFor = 4 * time.Second, 15 * time.Second
	// A starved gateway runs for one starveSlice in three.
	starveSlice = 100 * time.Millisecond
	// starveSettle is how long the load goes on after its backlog could have been worked off.
	starveSettle = 20 * time.Second
)

// starve measures how soon a gateway with one core is back to normal after it has fallen behind.
type starve struct {
	servers, core, connections int
	size                       int64
	load, burst, puts          float64
	timeout                    time.Duration
	versioning                 bool

	cluster *local.Running
}

func starveCommand() *cobra.Command {
	var s starve
	cmd := &cobra.Command{
		Use:   "starve",
		Short: "Give a gateway a third of its one core for 15 s under checked load, and time its recovery",
		Long:  "$BATON names the program (default ./baton). Run this on other cores than --core, and on enough that the gateway is the limit.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return s.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	flags := cmd.Flags()
	flags.IntVar(&s.servers, "servers", 12, "how many servers to start")
	flags.IntVar(&s.core, "core", 0, "the gateway's core")
	flags.Int64Var(&s.size, "size", 300_000, "the bytes of a file")
	flags.Float64Var(&s.load, "load", 0.7, "the share of the gateway's capacity that is offered")
	flags.Float64Var(&s.burst, "burst", 0, "leave the gateway its core, and offer this multiple of its capacity for the 15 s")
	flags.Float64Var(&s.puts, "puts", 0.22, "the share of PUTs")
	flags.IntVar(&s.connections, "connections", 8192, "the most calls in flight")
	flags.DurationVar(&s.timeout, "timeout", bench.DefaultTimeout, "the limit on one attempt")
	flags.BoolVar(&s.versioning, "versioning", false, "enable versioning in the buckets")
	return cmd
}

func (s *starve) run(ctx context.Context, out io.Writer) (err error) {
	if s.load <= 0 || s.load >= 1 || s.burst != 0 && s.burst <= 1 {
		return errors.New("--load must be between 0 and 1, and --burst above 1")
	}
	port, release, err := local.FreePorts(local.PortsFor(s.servers))
	if err != nil {
		return err
	}
	defer release()
	o := local.Options{Binary: program(), Servers: s.servers, Port: port, Settings: []string{"grace=2s", "code=none"}}
	if o.Dir, err = os.MkdirTemp("", "baton-starve-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.Dir)) }()
	if s.cluster, err = local.Start(ctx, o); err != nil {
		return err
	}
	defer s.cluster.Stop()
	target := storm.Target(s.cluster, bench.Plain)
	target.Direct, target.Timeout = false, s.timeout
	if target.Endpoints, target.Proxies, err = storm.StartGateways(ctx, s.cluster, program(), 1); err != nil {
		return err
	}
	// Go follows a change of affinity within a second.
	if err := exec.CommandContext(ctx, "taskset", "-apc", strconv.Itoa(s.core), strconv.Itoa(target.Proxies[0])).Run(); err != nil {
		return fmt.Errorf("taskset: %w", err)
	}
	w := bench.DefaultWorkload()
	w.Size, w.Puts, w.Deletes, w.NewKeys, w.Zipf, w.Versioning = s.size, s.puts, 0, 0, 0.5, s.versioning
	w.Heads, w.Lists, w.Keys, w.Preload = 0, 0, 50, 50
	b, err := bench.New(target, w)
	if err != nil {
		return err
	}
	defer b.Close()
	if err := b.Prepare(ctx, nil); err != nil {
		return err
	}
	err = s.measure(ctx, b, out)
	_, wrong := b.Verify(ctx, history.PromisedRefusal, nil)
	return errors.Join(err, wrong)
}

func (s *starve) measure(ctx context.Context, b *bench.Bench, out io.Writer) error {
	capacity := b.Run(ctx, bench.Pace{Workers: 128}, starveCalm).Rate
	pace := bench.Pace{Rate: s.load * capacity, Connections: s.connections}
	if err := pace.Validate(); err != nil {
		return err
	}
	calm := b.Run(ctx, pace, starveCalm)
	excess := s.load - 1.0/3
	if s.burst > 0 {
		pace.Rate, pace.FallsAfter, pace.FallsTo, excess = s.burst*capacity, starveFor, pace.Rate, s.burst-1
	}
	needs := time.Duration(max(excess, 0) / (1 - s.load) * float64(starveFor))
	// A gateway that has collapsed would never end the calls that are due.
	limited, cancel := context.WithTimeout(ctx, starveFor+needs+starveSettle+5*time.Second)
	defer cancel()
	load := b.Start(limited, pace)
	if err := s.withholdCore(ctx); err != nil {
		return err
	}
	bench.Sleep(ctx, needs+starveSettle)
	result := load.Stop()

	_, _ = fmt.Fprintf(out, "capacity %.0f calls a second; calm p99 %.0f ms\nmedian wait of every third second, ms:", capacity, calm.Waits.P99)
	for three := range slices.Chunk(result.BySecond, 3) {
		_, _ = fmt.Fprintf(out, " %.0f", three[0].P50)
	}
	_, err := fmt.Fprintf(out, "\n%d calls, %d failed, %d retries, longest wait %.1f s\nthe backlog needs %.0f s; normal after %s\n",
		result.Waits.Count, result.Failed, result.Retries, result.Waits.Max/1000, needs.Seconds(), normalAfter(result, calm))
	return errors.Join(err, result.Err())
}

// withholdCore returns after starveFor.
func (s *starve) withholdCore(ctx context.Context) (err error) {
	if s.burst > 0 {
		bench.Sleep(ctx, starveFor)
		return nil
	}
	name := s.cluster.Gateways[0].Name
	for range starveFor / (3 * starveSlice) {
		err = errors.Join(err, s.cluster.Signal(name, syscall.SIGSTOP))
		bench.Sleep(ctx, 2*starveSlice)
		err = errors.Join(err, s.cluster.Signal(name, syscall.SIGCONT))
		bench.Sleep(ctx, starveSlice)
	}
	return err
}

// normalAfter looks for three seconds in a row, after the trouble, with no failure and a p99 within three times the calm one or 150 ms.
func normalAfter(result, calm *bench.Result) string {
	good, first := 0, int(starveFor/time.Second)
	for second, w := range result.BySecond {
		good++
		if second < first || w.Count == 0 || w.Failed > 0 || w.P99 > max(3*calm.Waits.P99, 150) {
			good = 0
		}
		if good == 3 {
			return fmt.Sprint(second-2-first, " s")
		}
	}
	return "never"
}
