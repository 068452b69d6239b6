package sim_test

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/harness"
	"baton.example/baton/internal/check/sim"
)

// How many seeds the other simulations run with -all, unless -seeds is given.
const (
	teamSeeds     = 100
	redeploySeeds = 100
	downloadSeeds = 50
	livedInSeeds  = 12
	codingSeeds   = 60
	diskSeeds     = 60
)

// maxBatches is how many times its usual seeds a simulation may run, with -all, to reach every state that it must.
const maxBatches = 5

type options struct {
	first, seeds, replay uint64
	failures             int
	checks               string
	all, worker          bool
}

// flags are the test binary's command line.
var flags options //nolint:gochecknoglobals // package testing offers no other way from TestMain to a test

func TestMain(m *testing.M) {
	flag.Uint64Var(&flags.first, "first", 1, "the first seed of TestSeeds")
	flag.Uint64Var(&flags.seeds, "seeds", 400, "how many seeds TestSeeds runs")
	flag.BoolVar(&flags.all, "all", false, "run all the usual seeds of each simulation, and not a tenth of them")
	flag.IntVar(&flags.failures, "failures", 1, "how many failing seeds end TestSeeds")
	flag.StringVar(&flags.checks, "checks", "", "if set, TestSeeds heeds only these checks, such as value,bytes")
	flag.Uint64Var(&flags.replay, "seed", 0, "the seed that TestReplay traces")
	flag.BoolVar(&flags.worker, "worker", false, "run the seeds that another copy of this program sends")
	// A run allocates fast and keeps little, so by default most of the time goes on collecting a tiny heap.
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(1<<30 + int64(runtime.GOMAXPROCS(0))<<27)
	harness.Yield()
	os.Exit(m.Run())
}

// batch sums the results of many seeds.
type batch struct {
	size  uint64
	taken atomic.Uint64

	mu      sync.Mutex
	seeds   int
	steps   int
	elapsed time.Duration
	reached sim.Reached // how many seeds reached each mark
	failed  []string
}

// untaken yields seeds that no other caller gets, until the batch is whole or enough of it has failed.
func (b *batch) untaken(yield func(seed uint64) bool) {
	for !b.hasFailed() {
		i := b.taken.Add(1) - 1
		if i >= b.size || !yield(flags.first+i) {
			return
		}
	}
}

func (b *batch) hasFailed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.failed) >= flags.failures
}

func (b *batch) add(seed uint64, o outcome) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.seeds, b.steps, b.elapsed = b.seeds+1, b.steps+o.Steps, b.elapsed+o.Elapsed
	for mark := range o.Reached {
		b.reached[mark]++
	}
	if o.Failure != "" {
		b.failed = append(b.failed, fmt.Sprintf("seed %d: %s", seed, o.Failure))
	}
}

// run uses a worker for each core. With one core, as under -cpu 1, the seeds run here, where a profile can see them.
func (b *batch) run(t *testing.T, run simulation) {
	cores := uint64(runtime.GOMAXPROCS(0))
	if cores == 1 {
		for seed := range b.untaken {
			b.add(seed, runHere(run, seed))
		}
		return
	}
	var workers errgroup.Group
	for range min(cores, b.size) {
		workers.Go(func() error { return employWorker(t, b) })
	}
	must(t, workers.Wait())
}

// simulation is sim.Run or one of its variants.
type simulation func(seed uint64, trace io.Writer) sim.Result

func TestSeeds(t *testing.T) { runSeeds(t, sim.Run, flags.seeds, sim.Expected(), "TestReplay") }

func TestTeams(t *testing.T) {
	runSeeds(t, sim.RunTeams, seedsOr(teamSeeds), sim.ExpectedOfTeams(), "TestTraceTeams")
}

func TestRedeploys(t *testing.T) {
	runSeeds(t, sim.RunRedeploy, seedsOr(redeploySeeds), sim.ExpectedOfRedeploys(), "TestTraceRedeploy")
}

func TestPasses(t *testing.T) {
	runSeeds(t, sim.RunPasses, seedsOr(downloadSeeds), sim.ExpectedOfPasses(), "TestTracePasses")
}

func TestPushes(t *testing.T) {
	runSeeds(t, sim.RunPushes, seedsOr(downloadSeeds), sim.ExpectedOfPushes(), "TestTracePushes")
}

func TestDownloads(t *testing.T) {
	runSeeds(t, sim.RunDownloads, seedsOr(downloadSeeds), sim.ExpectedOfDownloads(), "TestTraceDownloads")
}

func TestDisks(t *testing.T) {
	runSeeds(t, sim.RunDisks, seedsOr(diskSeeds), sim.ExpectedOfDisks(), "TestTraceDisks")
}

func TestCoding(t *testing.T) {
	runSeeds(t, sim.RunCoding, seedsOr(codingSeeds), sim.ExpectedOfCoding(), "TestTraceCoding")
}

func TestEncrypted(t *testing.T) {
	runSeeds(t, sim.RunEncrypted, seedsOr(200), nil, "TestTraceEncrypted")
}

func TestLivedIn(t *testing.T) {
	runSeeds(t, sim.RunLivedIn, seedsOr(livedInSeeds), sim.ExpectedOfLivedIn(), "TestTraceLivedIn")
}

func seedsGiven() (given bool) {
	flag.Visit(func(f *flag.Flag) { given = given || f.Name == "seeds" })
	return given
}

// seedsOr returns -seeds if it was given.
func seedsOr(usual uint64) uint64 {
	if seedsGiven() {
		return flags.seeds
	}
	return usual
}

func runSeeds(t *testing.T, run simulation, seeds uint64, expected []sim.Mark, replay string) {
	defer expectGoroutines(t, runtime.NumGoroutine())
	if flags.worker {
		serveSeeds(t, run)
		return
	}
	if !flags.all && !seedsGiven() {
		seeds, expected = max(seeds/10, 1), nil // too few to reach every state
	}
	b := batch{size: seeds, reached: sim.Reached{}}
	b.run(t, run)
	// Any change to the product reshuffles the seeds, so the usual number can miss a rare state by chance.
	missed := func(m sim.Mark) bool { return b.reached[m] == 0 }
	for !seedsGiven() && b.size < maxBatches*seeds && slices.ContainsFunc(expected, missed) {
		b.taken.Store(b.size)
		b.size += seeds
		b.run(t, run)
	}

	t.Logf("%d seeds from %d: %d events, %v of fake time", b.seeds, flags.first, b.steps, b.elapsed.Round(time.Second))
	if len(b.failed) > 0 {
		t.Fatalf("%s\nreplay one with: go test ./internal/check/sim -run %s -seed N", strings.Join(b.failed, "\n"), replay)
	}
	for _, mark := range slices.Sorted(maps.Keys(b.reached)) {
		t.Logf("%7d seeds: %s", b.reached[mark], mark)
	}
	for _, mark := range expected {
		if b.reached[mark] == 0 {
			t.Errorf("no seed reached: %s", mark)
		}
	}
	if spared := b.reached[sim.UnseenSecondFault]; spared > 3+b.seeds/8 {
		t.Errorf("%d of %d seeds met a fault that nobody saw, which excuses too much", spared, b.seeds)
	}
}

func TestReplay(t *testing.T)        { trace(t, sim.Run) }
func TestTraceTeams(t *testing.T)    { trace(t, sim.RunTeams) }
func TestTraceRedeploy(t *testing.T) { trace(t, sim.RunRedeploy) }
func TestTracePushes(t *testing.T)   { trace(t, sim.RunPushes) }
func TestTracePasses(t *testing.T)   { trace(t, sim.RunPasses) }

func TestTraceDownloads(t *testing.T) { trace(t, sim.RunDownloads) }
func TestTraceDisks(t *testing.T)     { trace(t, sim.RunDisks) }

func TestTraceEncrypted(t *testing.T) { trace(t, sim.RunEncrypted) }
func TestTraceCoding(t *testing.T)    { trace(t, sim.RunCoding) }
func TestTraceLivedIn(t *testing.T)   { trace(t, sim.RunLivedIn) }

func trace(t *testing.T, run simulation) {
	if flags.replay == 0 {
		t.Skip("needs -seed")
	}
	if err := run(flags.replay, os.Stdout).Err; err != nil {
		t.Fatal(err)
	}
}

// TestASeedReplaysExactly also holds the product to the rules of package env: a map's order or a real clock shows here.
func TestASeedReplaysExactly(t *testing.T) {
	for seed := flags.first; seed <= flags.first+flags.seeds/20; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			run := sim.Run
			switch {
			case seed%5 == 0:
				run = sim.RunTeams
			case seed%7 == 0:
				run = sim.RunRedeploy
			case seed%6 == 0:
				run = sim.RunDisks
			case seed%13 == 0:
				run = sim.RunCoding
			case seed%11 == 0:
				run = sim.RunDownloads
			case seed%17 == 0:
				run = sim.RunPasses
			case seed%19 == 0:
				run = sim.RunPushes
			}
			var first, second strings.Builder
			traced, _, plain := run(seed, &first), run(seed, &second), run(seed, nil)
			a, b := strings.Split(first.String(), "\n"), strings.Split(second.String(), "\n")
			for i := range a {
				if i >= len(b) || a[i] != b[i] {
					t.Fatalf("the traces part at line %d:\n%s\n%s", i+1, a[i], b[min(i, len(b)-1)])
				}
			}
			if traced.Steps != plain.Steps || traced.Elapsed != plain.Elapsed || !maps.Equal(traced.Reached, plain.Reached) {
				t.Errorf("tracing changed the run:\n%+v\n%+v", traced, plain)
			}
		})
	}
}
