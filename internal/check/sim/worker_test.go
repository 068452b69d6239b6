package sim_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/check/sim"
)

// Seeds run in workers, which are copies of this program with one thread each. Threads of one process would share a
// garbage collector, which every world pauses, and on 32 cores that doubles the cost of a seed.

// outcome is what a batch needs to know of one seed.
type outcome struct {
	Failure string // empty unless a check that is heeded has failed
	Reached sim.Reached
	Steps   int
	Elapsed time.Duration
}

func runHere(run simulation, seed uint64) outcome {
	r := run(seed, nil)
	o := outcome{Reached: r.Reached, Steps: r.Steps, Elapsed: r.Elapsed}
	heeded := flags.checks == "" || slices.ContainsFunc(strings.Split(flags.checks, ","), func(check string) bool {
		return errors.Is(r.Err, sim.Check(check))
	})
	if r.Err != nil && heeded {
		o.Failure = r.Err.Error()
	}
	return o
}

// serveSeeds is a worker's part. It reads seeds from its input, and writes their outcomes to its first extra file.
func serveSeeds(t *testing.T, run simulation) {
	seeds, outcomes := json.NewDecoder(os.Stdin), json.NewEncoder(os.NewFile(3, "outcomes"))
	for seeds.More() {
		var seed uint64
		must(t, seeds.Decode(&seed))
		must(t, outcomes.Encode(runHere(run, seed)))
	}
}

// employWorker starts a worker in the same test, and gives it the batch's seeds until none is left.
func employWorker(t *testing.T, b *batch) error {
	answers, theirs, err := os.Pipe()
	if err != nil {
		return err
	}
	defer answers.Close()
	var said strings.Builder
	worker := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", "-worker", "-checks", flags.checks)
	worker.Env, worker.ExtraFiles = append(os.Environ(), "GOMAXPROCS=1"), []*os.File{theirs}
	worker.Stdout, worker.Stderr = &said, &said
	worker.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // a seed may never end
	input, err := worker.StdinPipe()
	if err := errors.Join(err, worker.Start(), theirs.Close()); err != nil {
		return err
	}
	seeds, outcomes := json.NewEncoder(input), json.NewDecoder(answers)
	for seed := range b.untaken {
		var o outcome
		if err := errors.Join(seeds.Encode(seed), outcomes.Decode(&o)); err != nil {
			err = errors.Join(err, input.Close(), worker.Wait())
			b.add(seed, outcome{Failure: fmt.Sprintf("its worker crashed: %v\n%s", err, &said)})
			return nil
		}
		b.add(seed, o)
	}
	if err := errors.Join(input.Close(), worker.Wait()); err != nil {
		return fmt.Errorf("a worker failed: %w\n%s", err, &said)
	}
	return nil
}

// expectGoroutines fails the test unless no more than that many remain, once those that are ending have gone.
func expectGoroutines(t *testing.T, most int) {
	for giveUp := time.Now().Add(time.Minute); runtime.NumGoroutine() > most; time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Errorf("%d goroutines are left over", runtime.NumGoroutine()-most)
			return
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
