package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// up runs `baton up` as a script would, and returns the cluster once its file appears.
func up(t *testing.T, dir string, args ...string) (c *cluster, stop func()) {
	t.Helper()
	file := filepath.Join(dir, "cluster.json")
	must(t, os.RemoveAll(file))
	cmd := exec.CommandContext(t.Context(), binary, append([]string{"up", "--dir", dir}, args...)...)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	c = &cluster{t: t, Running: &local.Running{File: file}}
	c.eventually(func() (err error) {
		c.Cluster, err = local.Load(file)
		return err
	})
	return c, func() {
		must(t, errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()))
		for _, p := range slices.Concat(c.Servers, c.Controls) {
			if syscall.Kill(p.PID, 0) == nil {
				t.Errorf("%s has outlived baton up", p.Name)
			}
		}
	}
}

func TestUpOutlivesAChildAndReopensItsCluster(t *testing.T) {
	share(t)
	port, release, err := local.FreePorts(local.PortsFor(4))
	must(t, err)
	defer release()
	dir := t.TempDir()
	c, stop := up(t, dir, "--servers", "3", "--port", strconv.Itoa(port), "--set", "grace=7s")
	info, err := os.Stat(c.File)
	must(t, err)
	if info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json has mode %v", info.Mode())
	}
	if out, err := exec.Command(binary, "up", "--dir", dir).CombinedOutput(); err == nil || !strings.Contains(string(out), "in use by a running process") {
		t.Errorf("a second up: %v: %s", err, out)
	}
	must(t, c.user("s1").createBucket("kept"))
	must(t, syscall.Kill(c.Process("s3").PID, syscall.SIGKILL))
	must(t, c.user("s1").put("kept", "file", []byte("content")))
	stop()

	c, stop = up(t, dir, "--servers", "4")
	defer stop()
	c.eventually(func() error { return c.user("s4").expect("kept", "file", []byte("content")) })
	if out, err := exec.Command(binary, "status", "--cluster", c.File).CombinedOutput(); err != nil || !strings.Contains(string(out), "grace=7s") {
		t.Errorf("the setting was not kept: %v: %s", err, out)
	}
}
