//go:build mutants

package sim_test

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/mutation"
	"baton.example/baton/internal/check/sim"
)

// mutant is the product with one rule broken.
type mutant struct {
	name string
	// checks are those that may catch it. A hang or a panic does not show that a rule is needed for safety.
	checks string
	// seeds is its budget: several times what it usually takes, since any change to the code reshuffles the seeds.
	seeds int
	edits []edit
}

// hunter returns the simulation that must catch the mutant, and the test that runs it.
func (m mutant) hunter() (test string, run simulation) {
	switch {
	case strings.HasPrefix(m.name, "pass-"):
		return "^TestPasses$", sim.RunPasses
	case strings.HasPrefix(m.name, "push-"):
		return "^TestPushes$", sim.RunPushes
	case strings.HasPrefix(m.name, "lock-"):
		return "^TestLocks$", sim.RunLocks
	case m.checks == teams:
		return "^TestTeams$", sim.RunTeams
	case strings.HasPrefix(m.name, "redeploy-"):
		return "^TestRedeploys$", sim.RunRedeploy
	case strings.HasPrefix(m.name, "stand-in-"):
		return "^TestStandIns$", sim.RunStandIns
	case strings.HasPrefix(m.name, "download-"):
		return "^TestDownloads$", sim.RunDownloads
	case strings.HasPrefix(m.name, "coding-"):
		return "^TestCoding$", sim.RunCoding
	case strings.HasPrefix(m.name, "quota-"):
		return "^TestQuotas$", sim.RunQuotas
	case strings.HasPrefix(m.name, "rider-"):
		return "^TestRiders$", sim.RunRiders
	case strings.HasPrefix(m.name, "bulk-"):
		return "^TestBulkDeletes$", sim.RunBulkDeletes
	case strings.HasPrefix(m.name, "disks-"):
		return "^TestDisks$", sim.RunDisks
	}
	return "^TestSeeds$", sim.Run
}

// edit replaces text that occurs exactly once in a file under internal/.
type edit struct{ file, from, to string }

func applyEdits(t *testing.T, edits []edit) mutation.Overlay {
	edited := mutation.Overlay{}
	for _, e := range edits {
		path, err := filepath.Abs(filepath.Join("../..", e.file))
		must(t, err)
		must(t, edited.Replace(path, e.from, e.to))
	}
	return edited
}

// hunt is a mutant of either kind, and the way to catch it with the tests of the package at dir.
type hunt struct {
	name, dir string
	edits     []edit
	catch     func(*testing.T, mutatedTests)
}

func hunts() (all []hunt) {
	for _, m := range mutants() {
		all = append(all, hunt{m.name, "check/sim", m.edits, m.catch})
	}
	for _, m := range slices.Concat(scriptedMutants(), groupMutants(), mirrorMutants(), bidMutants(),
		keyMutants(), encryptionMutants(), versionMutants(), feedMutants(), standbyMutants(), gatewayMutants(), latePushMutants(), lockMutants()) {
		all = append(all, hunt{m.name, m.dir, m.edits, m.catch})
	}
	return all
}

// TestMutantsApply takes a moment. Run it after changing the product.
func TestMutantsApply(t *testing.T) {
	shared := newSharedBuild(t)
	for _, h := range hunts() {
		t.Run(h.name, func(t *testing.T) { shared.add(t, h) })
	}
}

// TestMutantsCompile finds a mutant whose new text is out of date, without hunting any.
func TestMutantsCompile(t *testing.T) {
	forEachMutant(t, func(*testing.T, hunt, mutatedTests) {})
}

func TestMutantsAreCaught(t *testing.T) {
	forEachMutant(t, func(t *testing.T, h hunt, tests mutatedTests) { h.catch(t, tests) })
}

// forEachMutant builds the mutants that -run selects. Each joins the build before any subtest is past t.Parallel.
func forEachMutant(t *testing.T, use func(*testing.T, hunt, mutatedTests)) {
	shared := newSharedBuild(t)
	for _, h := range hunts() {
		t.Run(h.name, func(t *testing.T) {
			build := shared.add(t, h)
			t.Parallel()
			tests, err := build()
			must(t, err)
			use(t, h, tests)
		})
	}
}

// seedsPerProcess makes the start of a process a small part of its work.
const seedsPerProcess = 10

// catch runs rounds of seeds, each as large as all before it. Most hunts end within the first, on one core,
// and a long one spreads over every free core.
func (m mutant) catch(t *testing.T, tests mutatedTests) {
	for tried := 0; tried < m.seeds; {
		end := min(m.seeds, max(seedsPerProcess, 2*tried))
		if seed, failure := m.trySeeds(t, tests, tried, end); failure != "" {
			_, run := m.hunter()
			if err := run(seed, nil).Err; err != nil {
				t.Fatalf("seed %d fails without the mutant too: %v", seed, err)
			}
			t.Logf("%s: caught by seed %d, of a budget of %d: %s", m.name, seed, m.seeds, failure)
			return
		}
		tried = end
	}
	t.Fatalf("not caught in %d seeds", m.seeds)
}

// trySeeds runs the seeds from begin to before end, counted from -first, until one fails by the mutant's checks.
func (m mutant) trySeeds(t *testing.T, tests mutatedTests, begin, end int) (seed uint64, failure string) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	test, _ := m.hunter()
	caught, finished := regexp.MustCompile(`seed (\d+): (.+)`), regexp.MustCompile(`\d+ seeds from`)
	outputs := make([][]byte, (end-begin+seedsPerProcess-1)/seedsPerProcess)
	var processes errgroup.Group
	processes.SetLimit(runtime.GOMAXPROCS(0))
	for i := range outputs {
		first := begin + i*seedsPerProcess
		processes.Go(func() error {
			outputs[i] = tests.run(ctx, "-test.v", "-test.run", test, "-checks", m.checks,
				"-first", fmt.Sprint(flags.first+uint64(first)), "-seeds", fmt.Sprint(min(seedsPerProcess, end-first)))
			if caught.Match(outputs[i]) {
				stop()
			} else if !finished.Match(outputs[i]) {
				return fmt.Errorf("not caught, and a run of seeds crashed:\n%.2000s", outputs[i])
			}
			return nil
		})
	}
	crash := processes.Wait()
	for _, out := range outputs {
		if match := caught.FindSubmatch(out); match != nil {
			seed, err := strconv.ParseUint(string(match[1]), 10, 64)
			must(t, err)
			return seed, string(match[2])
		}
	}
	must(t, crash)
	return 0, ""
}
