//go:build faults

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

// restartOnGo keeps a small disk mounted while its server is down, and starts the server again once a file "go" appears.
const restartOnGo = `while :; do
	setpriv --pdeathsig KILL "$@" &
	echo $! >"$0/pid"
	wait
	until rm "$0/go" 2>/dev/null; do sleep 0.1; done
done`

func TestADamagedStoreGivesWayOnceOthersHoldItsFiles(t *testing.T) {
	share(t)
	const bucket, files, size = "hoard", 5000, 16 << 10 // inside their records, which take half of the disk
	options := forgetful()
	options.Servers = 3
	options.Adjust = func(p *local.Process) {
		if p.Name == "s1" {
			p.Command = append([]string{"sh", "-c", restartOnGo, p.Dir}, p.Command...)
			onSmallDisk(p)
		}
	}
	c := startCluster(t, options)
	u, dir := c.user("s2"), c.dirOnSmallDisk("s1")
	must(t, u.createBucket(bucket))
	for i := range files {
		must(t, u.put(bucket, fmt.Sprint(i), content(i, size)))
	}
	c.awaitFloorRise(bucket)
	c.awaitFloorRise(bucket)

	c.killInShell("s1")
	damage(t, dir, "index/*.sst", cutLastByte)
	// With s3 away, s2 has the only sound copy, and the damaged store must stay however full the disk is.
	must(t, c.Pause("s3"))
	must(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	must(t, c.AwaitReady(t.Context(), "s1"))
	hog := c.fillDisk("s1")
	c.awaitLog("s1", "the damaged stores are kept")
	time.Sleep(3 * time.Second)
	_, err := os.Stat(filepath.Join(dir, "store.damaged", "index"))
	must(t, err)
	must(t, hog.Close())

	must(t, c.Resume("s3"))
	c.awaitLog("s1", "deleted the damaged stores")
	c.awaitFloorRise(bucket)
	c.awaitComplete()
	for i := range files {
		must(t, c.user("s1").expect(bucket, fmt.Sprint(i), content(i, size)))
	}
}

// killInShell kills the server whose id its shell has written down, and waits until it is gone.
func (c *cluster) killInShell(server string) {
	text, err := os.ReadFile(filepath.Join(c.dirOnSmallDisk(server), "pid"))
	must(c.t, err)
	var pid int
	_, err = fmt.Sscan(string(text), &pid)
	must(c.t, err)
	process, err := os.FindProcess(pid)
	must(c.t, err)
	must(c.t, process.Kill())
	c.eventually(func() error {
		if _, err := os.Stat(fmt.Sprint("/proc/", pid)); err == nil {
			return fmt.Errorf("%s is still there", server)
		}
		return nil
	})
}
