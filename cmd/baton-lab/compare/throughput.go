package compare

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

// load is a column of the table.
type load struct{ name, heading, puts string }

// cell is one load at one size, on one store.
type cell struct{ store, size, load string }

type throughput struct {
	*runner
	sizes, chosen []string
	loads         []load
	duration      time.Duration
	workers       int
	diskGB        int64
	runs          map[cell][]report
}

func throughputCommand(r *runner) *cobra.Command {
	t := &throughput{runner: r, runs: map[cell][]report{},
		loads: []load{{"get", "GET", "0"}, {"mix", "22% PUT", "0.22"}, {"put", "PUT", "1"}}}
	cmd := &cobra.Command{
		Use: "throughput STORE...", Short: "Closed loops of PUT, GET and 22% PUT", Long: storesHelp, Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			t.loads = slices.DeleteFunc(t.loads, func(l load) bool { return !slices.Contains(t.chosen, l.name) })
			if len(t.loads) != len(t.chosen) {
				return fmt.Errorf("--loads takes get, mix and put, not %v", t.chosen)
			}
			defer t.print()
			return r.alternate(cmd.Context(), args, func(s store, repeat int) error { return t.run(cmd.Context(), s, repeat) })
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&t.sizes, "sizes", []string{"4KiB", "300KB"}, "the sizes of files")
	f.StringSliceVar(&t.chosen, "loads", []string{"get", "mix", "put"}, "the loads")
	f.DurationVar(&t.duration, "duration", 10*time.Second, "how long each load runs")
	f.IntVar(&t.workers, "workers", 128, "the number of clients")
	f.Int64Var(&t.diskGB, "disk", 30, "the most `GB` of disk to fill; a load ends early to stay within it")
	return cmd
}

// run keeps a cluster for as long as most of its room on the disk is left.
func (t *throughput) run(ctx context.Context, s store, repeat int) error {
	room := t.diskGB * 1e9 * 3 / 10 // three copies, and their overhead
	for next, all := 0, len(t.sizes)*len(t.loads); next < all; {
		err := t.withCluster(ctx, s, func(c *cluster) error {
			for left := room; next < all && left > room*3/4; next++ {
				size, l := t.sizes[next/len(t.loads)], t.loads[next%len(t.loads)]
				args := append(peersWorkload(size, l.puts), fmt.Sprint("--duration=", t.duration), fmt.Sprint("--workers=", t.workers), fmt.Sprint("--write-limit=", left))
				result, err := runBench[report](ctx, t.runner, c, fmt.Sprintf("%s-%s-%d", size, l.name, repeat), args, nil)
				if err != nil {
					return err
				}
				left -= result.Written
				at := cell{s.name, size, l.name}
				t.runs[at] = append(t.runs[at], result)
				fmt.Fprintf(os.Stderr, "%s, %s %s, run %d: %s for %.1f s; generator %.0f µs\n", s.name, size, l.name, repeat, describe(result), result.Seconds, result.ClientCPU)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func describe(runs ...report) string {
	if len(runs) == 0 {
		return "no figure"
	}
	median := func(figure func(report) float64) string { return number(spreadOf(runs, figure).median()) }
	return fmt.Sprintf("%s; %s/%s ms; %s µs%s", spreadOf(runs, func(r report) float64 { return r.Rate }),
		median(func(r report) float64 { return r.Waits.P50 }), median(func(r report) float64 { return r.Waits.P99 }),
		median(func(r report) float64 { return r.ServerCPU }), flaws(runs...))
}

func (t *throughput) print() {
	fmt.Println("Each cell: operations a second, median (range); p50/p99; server CPU for each operation.")
	heading := []string{"Store", "Size"}
	for _, l := range t.loads {
		heading = append(heading, l.heading)
	}
	printHeading(heading...)
	for _, size := range t.sizes {
		for _, s := range t.stores {
			row := []string{s.name, size}
			for _, l := range t.loads {
				row = append(row, describe(t.runs[cell{s.name, size, l.name}]...))
			}
			printRow(row...)
		}
	}
}
