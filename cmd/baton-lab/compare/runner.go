package compare

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/history"
)

// runner holds what all modes share.
type runner struct {
	baton, dir, out      string
	port, repeats, cores int
	stores               []store
}

// alternate runs every store once, then every store again, so that a drift of the machine's speed falls on all alike.
// A run that fails is reported, and the others go on.
func (r *runner) alternate(ctx context.Context, stores []string, run func(s store, repeat int) error) error {
	for _, text := range stores {
		s, err := parseStore(text)
		if err != nil {
			return err
		}
		r.stores = append(r.stores, s)
	}
	var failures error
	for repeat := 1; repeat <= r.repeats; repeat++ {
		for _, s := range r.stores {
			err := run(s, repeat)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil {
				fmt.Fprintln(os.Stderr, err)
				failures = errors.Join(failures, err)
			}
		}
	}
	return failures
}

// withCluster runs do on a fresh cluster.
func (r *runner) withCluster(ctx context.Context, s store, do func(*cluster) error) error {
	c, err := r.start(ctx, s)
	if err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, err) // some stores fail to form a cluster now and then
		c, err = r.start(ctx, s)
	}
	if err != nil {
		return err
	}
	err = do(c)
	return errors.Join(err, c.stop())
}

// report is the part of the JSON of `baton bench` that the tables use.
type report struct {
	bench.Result
	Before, After bench.Waits
	History       history.Report `json:"history"`
}

// peersWorkload is 2,000 files in 8 buckets to read, and a new key for each PUT.
func peersWorkload(size, puts string) []string {
	return []string{"--buckets=8", "--keys=250", "--zipf=0", "--new-keys=1", "--deletes=0", "--heads=0", "--lists=0", "--keep",
		"--size=" + size, "--puts=" + puts}
}

// runBench runs `baton bench`, keeps its JSON under label, and decodes it. Failed calls and broken promises are figures
// like any other, so the exit status counts only if there is no JSON. If began is not nil, it is called as the load begins.
func runBench[T any](ctx context.Context, r *runner, c *cluster, label string, args []string, began func()) (figures T, err error) {
	cmd := exec.CommandContext(ctx, r.baton, slices.Concat([]string{"bench"}, args, []string{"--json", "--cluster", c.file()}, c.benchFlags)...)
	var stdout bytes.Buffer
	cmd.Stdout, cmd.Env = &stdout, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", r.cores))
	stderr, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return figures, err
	}
	last := ""
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if last = lines.Text(); began != nil && strings.HasPrefix(last, bench.LoadBegins) {
			began()
		}
	}
	err = cmd.Wait()
	if json.Unmarshal(stdout.Bytes(), &figures) != nil {
		return figures, fmt.Errorf("%s, %s: %w: %s", c.name, label, err, last)
	}
	if err := os.MkdirAll(r.out, 0o755); err != nil {
		return figures, err
	}
	return figures, os.WriteFile(filepath.Join(r.out, c.name+"-"+label+".json"), stdout.Bytes(), 0o644)
}
