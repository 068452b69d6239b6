package compare

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
)

// preparation is how long a run may take to create its buckets and files, when its load must begin with another's.
const preparation = 8 * time.Second

// overload measures each store's peak, and then offers it loads in proportion to that.
type overload struct {
	*runner
	size      string
	duration  time.Duration
	scenarios []string
	grid
	runs map[string][]report
}

// trial is one store's turn.
type trial struct {
	*overload
	ctx    context.Context
	store  store
	repeat int
	peak   float64
}

func overloadCommand(r *runner) *cobra.Command {
	o := &overload{runner: r, runs: map[string][]report{}}
	scenarios := map[string]func(*trial, *cluster) error{
		"twice":   func(t *trial, c *cluster) error { return t.twice(c, 4096) },
		"crowd":   func(t *trial, c *cluster) error { return t.twice(c, 16384) },
		"hot":     (*trial).hotKey,
		"clients": func(t *trial, c *cluster) error { return t.noisy(c, "256 noisy clients", "--workers=256", 1) },
		"flood":   func(t *trial, c *cluster) error { return t.noisy(c, "A flood of twice the peak", t.rate(2), 1) },
		"floods":  func(t *trial, c *cluster) error { return t.noisy(c, "That flood in four buckets", t.rate(2), 4) },
	}
	cmd := &cobra.Command{
		Use: "overload STORE...", Short: "Twice the peak load, a noisy bucket, and a hot key", Long: storesHelp, Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			steps := []func(*trial, *cluster) error{(*trial).findPeak}
			for _, name := range o.scenarios {
				steps = append(steps, scenarios[name])
				if scenarios[name] == nil {
					return fmt.Errorf("--scenarios takes twice, crowd, clients, flood, floods and hot, not %q", name)
				}
			}
			defer func() { o.print(o.size, o.stores, func(name string) string { return flaws(o.runs[name]...) }) }()
			return r.alternate(cmd.Context(), args, func(s store, repeat int) error {
				t := &trial{overload: o, ctx: cmd.Context(), store: s, repeat: repeat}
				for _, step := range steps {
					if err := r.withCluster(t.ctx, s, func(c *cluster) error { return step(t, c) }); err != nil {
						return err
					}
				}
				return nil
			})
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.size, "size", "4KiB", "the size of files")
	f.DurationVar(&o.duration, "duration", 10*time.Second, "how long each load runs")
	f.StringSliceVar(&o.scenarios, "scenarios", []string{"twice", "crowd", "clients", "flood", "floods", "hot"}, "what to run once the peak is known")
	return cmd
}

func (t *trial) rate(shareOfPeak float64) string {
	return fmt.Sprintf("--rate=%.0f", shareOfPeak*t.peak)
}

func (t *trial) arguments(d time.Duration, more ...string) []string {
	usual := slices.DeleteFunc(peersWorkload(t.size, "0.22"), func(flag string) bool {
		name, _, _ := strings.Cut(flag, "=")
		return slices.ContainsFunc(more, func(other string) bool { return strings.HasPrefix(other, name+"=") })
	})
	return slices.Concat(usual, []string{"--overload", fmt.Sprint("--duration=", d)}, more)
}

func (t *trial) load(c *cluster, label string, args []string) (report, error) {
	return runBench[report](t.ctx, t.runner, c, fmt.Sprintf("%s-%s-%d", t.size, label, t.repeat), args, nil)
}

// checked is load, with failed calls and checks noted for the table.
func (t *trial) checked(c *cluster, label string, args []string) (report, error) {
	r, err := t.load(c, label, args)
	t.runs[c.name] = append(t.runs[c.name], r)
	return r, err
}

func (t *trial) note(row string, figure float64) { t.add(row, t.store.name, figure) }

func (t *trial) findPeak(c *cluster) error {
	for _, workers := range []int{128, 384} {
		r, err := t.checked(c, fmt.Sprint("peak", workers), t.arguments(t.duration/2, fmt.Sprint("--workers=", workers)))
		if err != nil {
			return err
		}
		t.peak = max(t.peak, r.Rate)
	}
	t.note("Peak, operations a second", t.peak)
	return nil
}

// twice offers twice the peak for twice as long as the other loads run, and then half the peak.
func (t *trial) twice(c *cluster, connections int) error {
	const settle, after = 3, 5 // seconds from the fall
	span := 2 * t.duration
	r, err := t.checked(c, fmt.Sprint("twice", connections), t.arguments(span+after*time.Second, t.rate(2), fmt.Sprint("--connections=", connections),
		fmt.Sprint("--falls-after=", span), fmt.Sprintf("--falls-to=%.0f", t.peak/2), fmt.Sprint("--split=", span)))
	if err != nil {
		return err
	}
	name := fmt.Sprintf("Twice the peak, up to %d connections: ", connections)
	t.note(name+"goodput, % of the peak", 100*float64(r.Before.Count-r.Before.Failed)/span.Seconds()/t.peak)
	t.note(name+"writes, % of those served", 100*float64(r.ByKind["put"].Count)/float64(r.Waits.Count))
	t.note(name+"calls not sent, %", 100*float64(r.Unsent)/(2*span.Seconds()*t.peak))
	t.note(name+"p99 wait when served, ms", r.Before.P99)
	if settled := int(span.Seconds()) + settle; settled < len(r.BySecond) {
		t.note(name+"p99 wait 3 s after a fall to half, ms", r.BySecond[settled].P99)
	}
	t.note(name+"median wait for SlowDown, ms", r.ByKind["shed"].P50)
	t.note(name+"p99 wait for SlowDown, ms", r.ByKind["shed"].P99)
	t.note(name+"most memory of one server, MB", float64(r.ServerMemory)/1e6)
	return nil
}

// noisy runs 8 quiet buckets at a tenth of the peak, and halfway through adds the load of further buckets.
func (t *trial) noisy(c *cluster, name, pace string, buckets int) error {
	begin := time.Now().Add(preparation).Truncate(time.Second)
	at := func(after time.Duration) string { return "--start-at=" + begin.Add(after).Format(time.RFC3339) }
	var noisy report
	var group errgroup.Group
	group.Go(func() (err error) {
		noisy, err = t.load(c, fmt.Sprint("noisy", buckets, pace), t.arguments(t.duration, pace, at(t.duration), "--bucket-prefix=noisy", fmt.Sprint("--buckets=", buckets), fmt.Sprint("--keys=", 250/buckets)))
		return err
	})
	quiet, err := t.checked(c, fmt.Sprint("quiet", buckets, pace), t.arguments(2*t.duration, t.rate(0.1), at(0), fmt.Sprint("--split=", t.duration)))
	if err = errors.Join(err, group.Wait()); err != nil {
		return err
	}
	if late := quiet.Began.Sub(begin); late > t.duration/4 {
		return fmt.Errorf("%s, %s: writing the files made the others begin %v late, so their waits before the noise are unknown", c.name, name, late)
	}
	t.runs[c.name] = append(t.runs[c.name], noisy)
	t.note(name+": the others' p99 before, ms", quiet.Before.P99)
	t.note(name+": their p99 after, as a multiple", quiet.After.P99/quiet.Before.P99)
	p99 := func(seconds []bench.Waits) float64 {
		return spreadOf(seconds, func(w bench.Waits) float64 { return w.P99 }).median()
	}
	split := int(t.duration.Seconds())
	t.note(name+": the same for the median second", p99(quiet.BySecond[split:2*split])/p99(quiet.BySecond[:split]))
	t.note(name+": their calls shed", float64(quiet.ByKind["shed"].Count))
	t.note(name+": its own goodput, % of the peak", 100*noisy.Rate/t.peak)
	return nil
}

func (t *trial) hotKey(c *cluster) error {
	const hotWrites, share = 1000, 0.5
	closed, err := t.checked(c, "hot-get", t.arguments(t.duration/2, "--workers=128", "--hot-gets=0.2"))
	if err != nil {
		return err
	}
	t.note("One key has 20% of reads: goodput, % of the peak", 100*closed.Rate/t.peak)
	hotPuts := fmt.Sprint("--hot-puts=", min(hotWrites/(0.22*share*t.peak), 1))
	r, err := t.checked(c, "hot-put", t.arguments(t.duration, t.rate(share), "--hot-gets=0.2", hotPuts))
	if err != nil {
		return err
	}
	const name = "It is also written, at half the peak: "
	t.note(name+"its writes a second", float64(r.ByKind["hot put"].Count)/r.Seconds)
	for _, kind := range []string{"hot get", "get", "hot put", "put"} {
		t.note(name+"p99 of "+kind+", ms", r.ByKind[kind].P99)
	}
	return nil
}
