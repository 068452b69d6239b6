package compare

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"baton.example/baton/internal/check/bench"
)

const (
	startTimeout = 5 * time.Minute
	stopTimeout  = 30 * time.Second
)

// store is one of the things being compared.
type store struct {
	name       string
	command    []string // the arguments of env(1)
	benchFlags []string
}

func parseStore(text string) (store, error) {
	name, rest, _ := strings.Cut(text, "=")
	command, flags, _ := strings.Cut(rest, " -- ")
	s := store{name: name, command: strings.Fields(command), benchFlags: strings.Fields(flags)}
	if name == "" || strings.ContainsAny(name, "/ ") || len(s.command) == 0 {
		return s, fmt.Errorf("%q is not of the form NAME=SCRIPT", text)
	}
	return s, nil
}

// cluster is a store that is running.
type cluster struct {
	store
	target bench.Target
	dir    string
	script *exec.Cmd
	ended  chan struct{}
}

func (c *cluster) file() string { return filepath.Join(c.dir, "peer.json") }

// start returns once the cluster serves. The caller stops it.
func (r *runner) start(ctx context.Context, s store) (*cluster, error) {
	dir, err := os.MkdirTemp(r.dir, "compare-"+s.name+"-")
	if err != nil {
		return nil, err
	}
	c := &cluster{store: s, dir: dir, ended: make(chan struct{})}
	var output bytes.Buffer
	c.script = exec.Command("env", slices.Concat([]string{"BATON=" + r.baton}, s.command, []string{dir, strconv.Itoa(r.port)})...)
	c.script.Stdout, c.script.Stderr, c.script.SysProcAttr = &output, &output, &syscall.SysProcAttr{Setpgid: true}
	if err := c.script.Start(); err != nil {
		return nil, errors.Join(err, os.Remove(dir))
	}
	go func() {
		_ = c.script.Wait() // however it ended, its output says why
		close(c.ended)
	}()

	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for err = os.ErrNotExist; errors.Is(err, os.ErrNotExist); {
		select {
		case <-c.ended:
			err = errors.New("its script ended")
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(100 * time.Millisecond):
			c.target, err = bench.LoadTarget(c.file())
		}
	}
	if err != nil {
		err = errors.Join(err, c.stop())
		return nil, fmt.Errorf("%s did not start: %w\n%s", s.name, err, &output)
	}
	return c, nil
}

// stop ends the script's process group and deletes the data. It syncs, so that the next store does not pay for this one.
func (c *cluster) stop() error {
	_ = c.script.Process.Signal(syscall.SIGTERM) // it may have ended already
	select {
	case <-c.ended:
	case <-time.After(stopTimeout):
		_ = syscall.Kill(-c.script.Process.Pid, syscall.SIGKILL)
		<-c.ended
	}
	defer syscall.Sync()
	return os.RemoveAll(c.dir)
}
