package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/inject"
)

// furtherDisks is a cluster whose servers each have two more directories, with a bucket of files that take one blob each.
type furtherDisks struct {
	*cluster
	dirs  map[string][]string
	files int
}

const furtherBucket, furtherFileSize = "further", 40_000

func startWithFurtherDisks(t *testing.T, o local.Options) *furtherDisks {
	share(t)
	root := t.TempDir()
	c := &furtherDisks{cluster: startCluster(t, o), dirs: map[string][]string{}}
	servers := c.serversBut()
	c.kill(servers...)
	for _, name := range servers {
		c.dirs[name] = []string{filepath.Join(root, name+"-b"), filepath.Join(root, name+"-c")}
		for _, dir := range c.dirs[name] {
			must(t, os.Mkdir(dir, 0o700))
			c.Process(name).Command = append(c.Process(name).Command, "--dir", dir)
		}
	}
	c.restart(servers...)
	must(t, c.user("s2").createBucket(furtherBucket))
	return c
}

func (c *furtherDisks) addFiles(count int) {
	c.t.Helper()
	u := c.user("s2")
	for range count {
		must(c.t, u.put(furtherBucket, fmt.Sprint(c.files), content(c.files, furtherFileSize)))
		c.files++
	}
}

func (c *furtherDisks) readFiles(through string) {
	c.t.Helper()
	u := c.user(through)
	for i := range c.files {
		must(c.t, u.expect(furtherBucket, fmt.Sprint(i), content(i, furtherFileSize)))
	}
}

// unplug restarts servers without their further disks.
func (c *furtherDisks) unplug(servers ...string) { c.renameDisks(servers, "", ".away") }

// plugIn restarts them with those disks back.
func (c *furtherDisks) plugIn(servers ...string) { c.renameDisks(servers, ".away", "") }

func (c *furtherDisks) renameDisks(servers []string, from, to string) {
	c.t.Helper()
	c.kill(servers...)
	for _, name := range servers {
		for _, dir := range c.dirs[name] {
			must(c.t, os.Rename(dir+from, dir+to))
		}
	}
	c.restart(servers...)
}

// awaitRepairs waits until every server that is up has fetched all that it can, and the controller has had time to act on that.
func (c *furtherDisks) awaitRepairs() {
	c.t.Helper()
	for range 2 {
		time.Sleep(2 * time.Second)
		c.eventually(func() error {
			if slices.ContainsFunc(c.status().Servers, func(s api.Server) bool { return s.Health != api.Down && s.Unfinished > 0 }) {
				return errors.New("a server has groups to finish")
			}
			return nil
		})
	}
}

// checkBlocked fails unless status and wait both show groups that have two faults.
func (c *furtherDisks) checkBlocked() {
	c.t.Helper()
	if groups := c.status().Groups; groups.TwoFaults == 0 || groups.Short < groups.TwoFaults {
		c.t.Errorf("the groups are shown as %+v", groups)
	}
	if _, err := c.operator.Wait(c.t.Context(), api.Complete, time.Second, nil); err == nil {
		c.t.Error("wait says that all is complete")
	}
}

// Some groups then have no piece on any holder. Servers that join meanwhile would be given those, if they were taken for empty.
func TestHalfOfTheServersRestartWithLateDisks(t *testing.T) {
	c := startWithFurtherDisks(t, local.Options{Servers: 12})
	c.addFiles(300)
	c.awaitComplete()
	late := c.serversBut()[:6]
	c.unplug(late...)
	for range 3 {
		_, err := c.AddServer(t.Context())
		must(t, err)
	}
	c.awaitRepairs()
	c.checkBlocked()
	c.addFiles(30)
	c.plugIn(late...)
	c.awaitComplete()
	c.readFiles("s12")
}

func TestAGivenUpServerThatReturnsIsComparedWith(t *testing.T) {
	c := startWithFurtherDisks(t, local.Options{Servers: 3, Settings: []string{"replace-after=2s"}})
	faulty := variant(t, "-tags", "inject")
	c.kill("s2")
	c.Process("s2").Command = append([]string{"env", inject.OnlyDir + "=" + c.dirs["s2"][0], faulty}, c.Process("s2").Command[1:]...)
	c.restart("s2")
	c.awaitComplete()

	// Only s1 and s2 get the files, and a disk of s2 hangs before anybody has fetched them from it.
	c.kill("s3")
	c.addFiles(90)
	c.kill("s1")
	must(t, c.Signal("s2", inject.FrozenDisk))
	time.Sleep(10 * time.Second) // until the store has found the disk stalled, and refuses reads too
	c.restart("s3")
	_, err := c.AddServer(t.Context())
	must(t, err)
	c.eventually(func() error {
		if slots := c.status().Servers[0].Slots; slots > 0 {
			return fmt.Errorf("s1 has %d slots, and so has not been given up", slots)
		}
		return nil
	})

	c.kill("s2")
	must(t, os.RemoveAll(c.dirs["s2"][0]))
	c.restart("s2")
	c.awaitRepairs()
	c.checkBlocked()
	c.restart("s1")
	c.awaitComplete()
	c.kill("s1")
	c.readFiles("s4")
}

// Every holder loses its further disks. One of them finds its own again, long after it has ceased to be a member.
func TestASalvagedGroupTakesBackThePiecesOfADiskThatReturns(t *testing.T) {
	c := startWithFurtherDisks(t, local.Options{Servers: 3})
	c.addFiles(90)
	c.awaitComplete()
	c.unplug("s1", "s2", "s3")
	c.awaitRepairs()
	c.checkBlocked()
	c.prints("salvage", "add --accept-data-loss")
	c.checkBlocked()
	c.prints("salvage --accept-data-loss", "Salvaged: ")
	_, err := c.AddServer(t.Context())
	must(t, err)
	c.prints("drain s1 --in 0s", "may be destroyed")

	c.plugIn("s1")
	c.eventually(func() error {
		if status := c.status(); status.Servers[3].Pieces < int64(c.files)*9/10 {
			return fmt.Errorf("s4 has %d of %d pieces", status.Servers[3].Pieces, c.files)
		}
		return nil
	})
	c.eventually(func() error {
		if disks := c.status().Servers[0].Disks; slices.ContainsFunc(disks, func(d api.Disk) bool { return d.Used > 0 }) {
			return fmt.Errorf("s1 still has pieces: %+v", disks)
		}
		return nil
	})
	c.kill("s1")
	c.readFiles("s4")
}

// An operator who has seen "complete" stops the next server.
func TestCompleteMeansThatADamagedDiskHasBeenMadeGood(t *testing.T) {
	t.Parallel()
	cut := func(dir string) error { return os.Truncate(filepath.Join(dir, "pieces", "data-0"), 64<<10) }
	empty := func(dir string) error { return os.RemoveAll(filepath.Join(dir, "pieces")) }
	for name, trial := range map[string]struct {
		damage  func(dir string) error
		running bool
	}{
		"cut short while stopped": {cut, false}, "cut short while running": {cut, true}, "emptied while running": {empty, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithFurtherDisks(t, local.Options{Servers: 3})
			c.addFiles(90)
			c.awaitComplete()
			if !trial.running {
				c.kill("s1")
			}
			must(t, trial.damage(c.dirs["s1"][0]))
			if trial.running {
				c.eventually(func() error {
					if c.status().Servers[0].FailedDisks() == 0 {
						return errors.New("the disk is not shown as failed")
					}
					return nil
				})
			} else {
				c.restart("s1")
			}
			c.awaitComplete()
			c.kill("s3")
			c.unplug("s2")
			c.readFiles("s1")
		})
	}
}
