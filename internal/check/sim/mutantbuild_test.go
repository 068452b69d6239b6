//go:build mutants

package sim_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"baton.example/baton/internal/check/mutation"
)

// sharedBuild compiles the tests of each package once, with all the mutants that have been added.
type sharedBuild struct {
	program mutation.Program
	dir     string
	overlay func() (string, error)
	// binaries are by package. They are built in turn, or each build would compile what they have in common.
	binaries map[string]func() (string, error)
	turn     sync.Mutex
	// cores bounds the processes that run tests.
	cores chan struct{}
}

func newSharedBuild(t *testing.T) *sharedBuild {
	b := &sharedBuild{
		dir: t.TempDir(), binaries: map[string]func() (string, error){},
		cores: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	b.overlay = sync.OnceValues(func() (string, error) { return b.program.Overlay().Write(b.dir) })
	return b
}

// add takes a mutant, and returns a function that builds its tests. Add them all before the first build.
func (b *sharedBuild) add(t *testing.T, h hunt) func() (mutatedTests, error) {
	// Unlike a mutant's own name, that of its subtest is sure to be unique.
	tests := mutatedTests{mutant: filepath.Base(t.Name()), dir: "../../" + h.dir, threads: 1, cores: b.cores}
	edited, binary := applyEdits(t, h.edits), b.binaryOf(tests.dir)
	if err := b.program.Add(tests.mutant, edited); errors.Is(err, mutation.ErrNeedsOwnBuild) {
		t.Log(err)
		overlay, err := edited.Write(t.TempDir())
		must(t, err)
		binary = func() (string, error) { return compileTests(tests.dir, overlay, filepath.Join(t.TempDir(), "tests")) }
	} else {
		must(t, err)
	}
	return func() (_ mutatedTests, err error) {
		tests.binary, err = binary()
		return tests, err
	}
}

func (b *sharedBuild) binaryOf(pkg string) func() (string, error) {
	if b.binaries[pkg] == nil {
		binary := filepath.Join(b.dir, fmt.Sprint(len(b.binaries), ".test"))
		b.binaries[pkg] = sync.OnceValues(func() (string, error) {
			overlay, err := b.overlay()
			if err != nil {
				return "", err
			}
			b.turn.Lock()
			defer b.turn.Unlock()
			return compileTests(pkg, overlay, binary)
		})
	}
	return b.binaries[pkg]
}

func compileTests(pkg, overlay, binary string) (string, error) {
	out, err := exec.Command("go", "test", "-c", "-overlay", overlay, "-vet=off", "-ldflags=-s -w", "-o", binary, pkg).
		CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building the mutants: %w\n%.2000s", err, out)
	}
	return binary, nil
}

// mutatedTests are the compiled tests of the package at dir, with one mutant active.
type mutatedTests struct {
	binary, dir, mutant string
	threads             int
	cores               chan struct{}
}

// run waits for a core, and returns what the tests print.
func (m mutatedTests) run(ctx context.Context, args ...string) []byte {
	m.cores <- struct{}{}
	defer func() { <-m.cores }()
	cmd := exec.CommandContext(ctx, m.binary, args...)
	cmd.Dir = m.dir
	cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", m.threads), mutation.Variable+"="+m.mutant)
	out, err := cmd.CombinedOutput()
	return fmt.Appendf(out, "(exit: %v)", err) // the caller looks for the failure that it expects
}
