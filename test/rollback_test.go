package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
)

// snapshot restarts every process, and returns what puts them all back to that moment.
func (c *cluster) snapshot() (goBack func()) {
	everyone, snapshots := append(c.controls(), c.serversBut()...), c.t.TempDir()
	withAllDown := func(deal func(dir, snapshot string)) {
		c.kill(everyone...)
		for _, name := range everyone {
			deal(c.Process(name).Dir, filepath.Join(snapshots, name))
		}
		c.restart(everyone...)
		c.awaitComplete()
	}
	withAllDown(func(dir, snapshot string) {
		must(c.t, exec.CommandContext(c.t.Context(), "cp", "-a", "--sparse=always", dir, snapshot).Run())
	})
	return func() {
		withAllDown(func(dir, snapshot string) { must(c.t, errors.Join(os.RemoveAll(dir), os.Rename(snapshot, dir))) })
	}
}
