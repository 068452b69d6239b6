package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
)

const (
	pauseAt    = bench.SpanBefore
	pauseUnder = bench.SpanBefore + bench.SpanAfter
)

type pause struct {
	*runner
	size   string
	rate   int
	outage time.Duration
	runs   map[string][]report
}

func pauseCommand(r *runner) *cobra.Command {
	p := &pause{runner: r, runs: map[string][]report{}}
	cmd := &cobra.Command{
		Use: "pause STORE...", Short: "An open loop of 30 s, with one server paused after 5 s", Long: storesHelp, Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			defer p.print()
			return r.alternate(cmd.Context(), args, func(s store, repeat int) error {
				return r.withCluster(cmd.Context(), s, func(c *cluster) error { return p.run(cmd.Context(), c, repeat) })
			})
		},
	}
	f := cmd.Flags()
	f.StringVar(&p.size, "size", "300KB", "the size of files")
	f.IntVar(&p.rate, "rate", 300, "requests a second, 22% of them PUTs")
	f.DurationVar(&p.outage, "outage", 15*time.Second, "how long the pause lasts")
	return cmd
}

// signalLast signals the last server. In peer.json, a server's processes are every len(endpoints)-th.
func (c *cluster) signalLast(signal syscall.Signal) (err error) {
	pids, servers := c.target.PIDs(), len(c.target.Endpoints)
	if len(pids) < servers {
		return fmt.Errorf("%s: peer.json names no process for the last server", c.name)
	}
	for i := servers - 1; i < len(pids); i += servers {
		err = errors.Join(err, syscall.Kill(pids[i], signal))
	}
	return err
}

func (p *pause) run(ctx context.Context, c *cluster, repeat int) error {
	healthy := c.target.Endpoints[:len(c.target.Endpoints)-1]
	args := append(peersWorkload(p.size, "0.22"), fmt.Sprint("--rate=", p.rate), fmt.Sprint("--duration=", pauseUnder),
		fmt.Sprint("--boundary=", pauseAt), "--endpoints="+strings.Join(healthy, ","))
	var fault errgroup.Group
	result, err := runBench[report](ctx, p.runner, c, fmt.Sprint("pause-", repeat), args, func() {
		fault.Go(func() error {
			bench.Sleep(ctx, pauseAt)
			err := c.signalLast(syscall.SIGSTOP)
			bench.Sleep(ctx, p.outage)
			return errors.Join(err, c.signalLast(syscall.SIGCONT))
		})
	})
	if err = errors.Join(err, fault.Wait()); err != nil {
		return err
	}
	p.runs[c.name] = append(p.runs[c.name], result)
	fmt.Fprintf(os.Stderr, "%s, run %d: the longest wait in each second, in ms:", c.name, repeat)
	for _, second := range result.BySecond {
		fmt.Fprintf(os.Stderr, " %.0f", second.Max)
	}
	fmt.Fprintln(os.Stderr)
	return nil
}

func (p *pause) print() {
	printHeading("Store", "p99, ms", "p99.9, ms", "Longest wait, ms", "Waits over 1 s, %")
	for _, s := range p.stores {
		runs := p.runs[s.name]
		of := func(figure func(bench.Waits) float64) string {
			return spreadOf(runs, func(r report) float64 { return figure(r.Waits) }).String()
		}
		printRow(s.name+flaws(runs...), of(func(w bench.Waits) float64 { return w.P99 }), of(func(w bench.Waits) float64 { return w.P999 }),
			of(func(w bench.Waits) float64 { return w.Max }), of(func(w bench.Waits) float64 { return 100 * float64(w.OverOne) / float64(w.Count) }))
	}
}
