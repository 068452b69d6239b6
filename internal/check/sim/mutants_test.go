//go:build mutants

package sim_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"baton.example/baton/internal/check/sim"
)

// coresEach is what one hunt may use. Most end within a few seeds, and on more cores those would run more seeds for nothing.
const coresEach = 4

// hunts bounds how many mutants are hunted at a time. A build leaves most of its cores idle, so hunts overlap.
var hunts = make(chan struct{}, max(2, 2*runtime.GOMAXPROCS(0)/coresEach))

// goTest runs tests on the product with a mutant's edits, and returns what they print.
func goTest(t *testing.T, m mutant, args ...string) []byte {
	hunts <- struct{}{}
	defer func() { <-hunts }()
	cmd := exec.CommandContext(t.Context(), "go", append([]string{"test", "-overlay", m.overlay(t), "-vet=off", "-timeout=0"}, args...)...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", coresEach))
	out, _ := cmd.CombinedOutput() // the caller looks for the failure that it expects
	return out
}

// mutant is the product with one rule broken. The compiler reads its edits through an overlay, so no file changes
// and no binary that is shipped can have them.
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
	case m.checks == teams:
		return "^TestTeams$", sim.RunTeams
	case strings.HasPrefix(m.name, "redeploy-"):
		return "^TestRedeploys$", sim.RunRedeploy
	case strings.HasPrefix(m.name, "download-"):
		return "^TestDownloads$", sim.RunDownloads
	case strings.HasPrefix(m.name, "coding-"):
		return "^TestCoding$", sim.RunCoding
	case strings.HasPrefix(m.name, "disks-"):
		return "^TestDisks$", sim.RunDisks
	}
	return "^TestSeeds$", sim.Run
}

// edit replaces text that occurs exactly once in a file under internal/.
type edit struct{ file, from, to string }

// overlay writes the edited files, and returns the file that tells the compiler of them.
func (m mutant) overlay(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range m.edits {
		original, err := filepath.Abs(filepath.Join("../..", e.file))
		must(t, err)
		source := original
		if replace[original] != "" {
			source = replace[original]
		}
		text, err := os.ReadFile(source)
		must(t, err)
		if n := strings.Count(string(text), e.from); n != 1 {
			t.Fatalf("the mutant no longer applies: %s has %d of %q", e.file, n, e.from)
		}
		replace[original] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "_"))
		must(t, os.WriteFile(replace[original], []byte(strings.Replace(string(text), e.from, e.to, 1)), 0o600))
	}
	encoded, err := json.Marshal(struct{ Replace map[string]string }{replace})
	must(t, err)
	path := filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(path, encoded, 0o600))
	return path
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// TestMutantsApply takes a moment. Run it after changing the product.
func TestMutantsApply(t *testing.T) {
	for _, m := range mutants() {
		t.Run(m.name, func(t *testing.T) { m.overlay(t) })
	}
}

func TestMutantsAreCaught(t *testing.T) {
	t.Parallel()
	caught := regexp.MustCompile(`seed (\d+): (.*)`)
	for _, m := range mutants() {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			test, run := m.hunter()
			out := goTest(t, m, "-v", ".", "-run", test, "-first", fmt.Sprint(flags.first), "-seeds", fmt.Sprint(m.seeds), "-checks", m.checks)
			match := caught.FindSubmatch(out)
			if match == nil {
				t.Fatalf("not caught in %d seeds:\n%.2000s", m.seeds, out)
			}
			seed, err := strconv.ParseUint(string(match[1]), 10, 64)
			must(t, err)
			if err := run(seed, nil).Err; err != nil {
				t.Fatalf("seed %d fails without the mutant too: %v", seed, err)
			}
			t.Logf("%s: caught by seed %d, of a budget of %d: %s", m.name, seed, m.seeds, match[2])
		})
	}
}
