package large

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/cmd/baton-lab/pagecache"
	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/fill"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
)

const (
	codeAfter  = 5 * time.Second
	evictEvery = 200 * time.Millisecond
)

// run is a large fleet on one machine.
type run struct {
	order             *fill.Order
	piecesEach        *float64
	servers, workers  int
	rate, sizedFor    float64
	span, lead, limit time.Duration
	coldIndex         bool
	profiles          string
	settings, names   []string

	out      io.Writer
	cluster  *local.Running
	operator *admin.Client
	target   bench.Target
	recipe   *fill.Recipe
	load     *bench.Bench
}

func runCommand() *cobra.Command {
	var r run
	cmd := &cobra.Command{
		Use:   "run PROGRAM",
		Short: "Fill a fleet on this machine, take it through some steps under load, and print a line for each",
		Long:  "PROGRAM is a build of baton with this program's format. Its data goes under $TMPDIR.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r.out = cmd.OutOrStdout()
			return r.run(cmd.Context(), args[0])
		},
	}
	f := cmd.Flags()
	r.order, r.piecesEach = orderFlags(f), piecesFlag(f)
	f.IntVar(&r.servers, "servers", 6, "how many servers")
	f.IntVar(&r.workers, "workers", 128, "the clients of a load that is flat out")
	f.Float64Var(&r.rate, "rate", 0, "calls a second (default: 70% of what the step flat-out gets)")
	f.Float64Var(&r.sizedFor, "sized-for", 5000, "about the highest rate, which decides how many files the load needs")
	f.DurationVar(&r.span, "span", 15*time.Second, "how long a steady state is measured, and a server stays dead")
	f.DurationVar(&r.lead, "lead", 10*time.Second, "how long before its boundary a move is ordered")
	f.DurationVar(&r.limit, "limit", 5*time.Minute, "how long to wait for the cluster in a step, before going on to the next")
	f.BoolVar(&r.coldIndex, "cold-index", false, "keep the indexes out of the page cache too, as if they did not fit in memory")
	f.StringVar(&r.profiles, "profiles", "", "a `folder` for profiles of one server in each step, and for the logs")
	f.StringArrayVar(&r.settings, "set", nil, "a further setting of the cluster, as `NAME=VALUE`")
	all := []string{"idle", "head", "create", "renew", "copy", "flat-out", "calm", "kill", "redeploy", "move", "main"}
	f.StringSliceVar(&r.names, "steps", all, "what to do, in order")
	return cmd
}

func (r *run) run(ctx context.Context, program string) (err error) {
	for i, name := range r.names {
		if s, known := r.steps()[name]; !known {
			return fmt.Errorf("there is no step %q", name)
		} else if s.loaded && r.rate == 0 && !slices.Contains(r.names[:i], "flat-out") {
			return fmt.Errorf("the step %s needs --rate, or flat-out before it", name)
		}
	}
	port, release, err := local.FreePorts(local.PortsFor(r.servers))
	if err != nil {
		return err
	}
	defer release()
	o := local.Options{Binary: program, Servers: r.servers, Port: port, Skew: storm.Skew, Adjust: smallCache}
	o.Settings = append([]string{"grace=2s", "code-after=" + codeAfter.String()}, r.settings...)
	if o.Dir, err = os.MkdirTemp("", "large"); err != nil {
		return err
	}
	defer func() {
		if r.profiles != "" {
			err = errors.Join(err, os.CopyFS(r.profiles, os.DirFS(filepath.Join(o.Dir, "logs"))))
		}
		err = errors.Join(err, os.RemoveAll(o.Dir))
	}()
	debug.SetGCPercent(400)
	if err := r.with(ctx, o, func(time.Time) error { return r.prepare(ctx) }); err != nil {
		return err
	}
	if err := r.fill(); err != nil {
		return err
	}
	return r.with(ctx, o, func(began time.Time) error {
		serving := time.Since(began)
		r.say("boot", "serving after %.1f s, %s", serving.Seconds(), r.await(ctx, began))
		return r.measure(ctx, program)
	})
}

func smallCache(p *local.Process) {
	if p.Endpoint != "" {
		p.Command = append(p.Command, "--cache", "32MiB")
	}
}

func (r *run) say(step, format string, args ...any) {
	_, _ = fmt.Fprintf(r.out, "%-9s %s\n", step, fmt.Sprintf(format, args...))
}

// with runs the cluster for the time of a job, which is told when it was started.
func (r *run) with(ctx context.Context, o local.Options, job func(began time.Time) error) (err error) {
	began := time.Now()
	if r.cluster, err = local.Start(ctx, o); err != nil {
		return err
	}
	defer r.cluster.Stop()
	var hangUp func()
	if r.operator, hangUp, err = storm.Operator(r.cluster.Cluster); err != nil {
		return err
	}
	defer hangUp()
	r.target = storm.Target(r.cluster, bench.Plain)
	return job(began)
}

func (r *run) prepare(ctx context.Context) (err error) {
	if r.recipe, err = fill.Prepare(ctx, r.target, r.operator, *r.order, nil); err == nil {
		bench.Sleep(ctx, fill.CursorsSaved)
	}
	return err
}

func (r *run) fill() error {
	began := time.Now()
	var group errgroup.Group
	for _, s := range r.cluster.Servers {
		group.Go(func() error {
			_, err := r.recipe.Fill(fill.Server{Name: s.Name, Dir: s.Dir, SecretFile: r.cluster.SecretFile}, *r.piecesEach, slog.Default())
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	dir := r.cluster.Servers[0].Dir
	r.say("fill", "%d records a server in %.0f s; indexes of %d MB for records and %d for pieces",
		3*r.order.Files*r.order.Workload.Buckets/r.servers, time.Since(began).Seconds(), megabytesIn(dir+"/store/index"), megabytesIn(dir+"/pieces/index"))
	return nil
}

func megabytesIn(dir string) (sum int64) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Lstat(path); err == nil {
			sum += info.Size()
		}
		return nil
	})
	return sum / 1e6
}

func (r *run) measure(ctx context.Context, program string) (err error) {
	r.target.Direct = false
	if r.target.Endpoints, r.target.Proxies, err = storm.StartGateways(ctx, r.cluster, program, 1); err != nil {
		return err
	}
	if r.load, err = bench.New(r.target, r.workload()); err != nil {
		return err
	}
	defer r.load.Close()
	if err := cmp.Or(r.load.Prepare(ctx, nil), storm.AwaitCoding(ctx, r.operator, func(string) {})); err != nil {
		return err
	}
	evicting, stop := context.WithCancel(ctx)
	defer stop()
	evicted := []string{"pieces/data-0"}
	if r.coldIndex {
		evicted = append(evicted, "pieces/index", "store/index")
	}
	for _, s := range r.cluster.Servers {
		for _, path := range evicted {
			go pagecache.KeepEvicting(evicting, filepath.Join(s.Dir, path), evictEvery)
		}
	}
	for _, name := range r.names {
		err = errors.Join(err, r.take(ctx, name))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	stop()
	report, verifyErr := r.load.Verify(ctx, history.PromisedRefusal, nil)
	r.say("check", "%s", strings.ReplaceAll(bench.Verdict(report), "\n", " "))
	return errors.Join(err, verifyErr)
}

// workload is that of an old fleet, whose cold GETs go to the filled files.
func (r *run) workload() bench.Workload {
	w := bench.OldFleet(r.sizedFor, codeAfter)
	w.Buckets, w.Size, w.Filled = r.order.Workload.Buckets, r.order.Workload.Size, &r.recipe.Filled
	return w
}
