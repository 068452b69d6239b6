package test

import (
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
	copyAll := func(from, to string) {
		must(c.t, os.RemoveAll(to))
		must(c.t, exec.CommandContext(c.t.Context(), "cp", "-a", "--sparse=always", from, to).Run())
	}
	withAllDown(copyAll)
	return func() { withAllDown(func(dir, snapshot string) { copyAll(snapshot, dir) }) }
}
