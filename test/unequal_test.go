//go:build faults

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// smallDisks is a cluster whose disks are in memory, and a bucket of files that take one blob each.
type smallDisks struct {
	*cluster
	dirs  map[string][]string // by server
	files int
}

const smallDisksFile = 1 << 20

// newDisk returns a directory on a file system of its own.
func newDisk(t *testing.T, mib int64) string {
	disk, err := storm.MountTmpfs(t.TempDir(), mib<<20)
	must(t, err)
	t.Cleanup(disk.Unmount)
	return filepath.Join(disk.Path, "baton")
}

// startOnSmallDisks gives each server disks of the sizes that go with its name.
func startOnSmallDisks(t *testing.T, servers int, mib func(server string) []int64) *smallDisks {
	share(t)
	c := &smallDisks{dirs: map[string][]string{}}
	c.cluster = startCluster(t, local.Options{Servers: servers, Adjust: func(p *local.Process) {
		if p.Endpoint == "" {
			return
		}
		for _, size := range mib(p.Name) {
			c.dirs[p.Name] = append(c.dirs[p.Name], newDisk(t, size))
		}
		p.Dir = c.dirs[p.Name][0]
		p.Command[slices.Index(p.Command, "--dir")+1] = p.Dir
		for _, dir := range c.dirs[p.Name][1:] {
			p.Command = append(p.Command, "--dir", dir)
		}
	}})
	must(t, c.user("s1").createBucket(disksBucket))
	return c
}

func (c *smallDisks) addFiles(n int) {
	c.t.Helper()
	for u := c.user("s2"); n > 0; n-- {
		must(c.t, u.put(disksBucket, fmt.Sprint(c.files), content(c.files, smallDisksFile)))
		c.files++
	}
}

func (c *smallDisks) readFiles() {
	c.t.Helper()
	u := c.user("s1")
	for i := range c.files {
		must(c.t, u.expect(disksBucket, fmt.Sprint(i), content(i, smallDisksFile)))
	}
}

func (c *smallDisks) disksOf(server string) []api.Disk {
	servers := c.status().Servers
	return servers[slices.IndexFunc(servers, func(s api.Server) bool { return s.Name == server })].Disks
}

func TestALargeDiskThatIsAddedBesideAFullOneTakesEveryWriteAndItsShare(t *testing.T) {
	c := startOnSmallDisks(t, 3, func(string) []int64 { return []int64{200} })
	c.addFiles(125)
	for _, name := range c.serversBut() {
		c.kill(name)
		c.Process(name).Command = append(c.Process(name).Command, "--dir", newDisk(t, 600))
		c.restart(name)
	}
	t.Cleanup(c.Stop) // before those disks go
	c.addFiles(200)
	c.awaitComplete()
	c.eventually(func() error {
		for _, name := range c.serversBut() {
			d := c.disksOf(name)
			fill := func(i int) int64 { return 100 * d[i].Used / (d[i].Used + d[i].Room) }
			if fill(0) > fill(1)+5 || fill(0) < fill(1)/2 {
				return fmt.Errorf("the disks of %s are uneven: %+v", name, d)
			}
		}
		return nil
	})
	c.readFiles()
}

// destroy takes a drained disk away from a server that still runs, and then leaves it out of the next start.
func (c *smallDisks) destroy(server, dir string) {
	c.t.Helper()
	must(c.t, os.RemoveAll(dir))
	c.kill(server)
	p := c.Process(server)
	i := slices.Index(p.Command, dir)
	p.Command = slices.Delete(p.Command, i-1, i+1)
	c.restart(server)
	c.awaitComplete()
}

func (c *smallDisks) fetchedByS1() int64 {
	return (&severalDisks{cluster: c.cluster}).gauge("baton_repair_pieces_total")
}

func TestADrainedDiskLeavesItsPiecesOnTheServersOtherDisks(t *testing.T) {
	c := startOnSmallDisks(t, 3, func(string) []int64 { return []int64{128, 128, 192} })
	dirs := c.dirs["s1"]
	c.addFiles(100)
	c.fails("drain s1 --dir "+dirs[0], "is the first directory")
	c.fails("drain s1 --dir /nowhere", "is not one of the server's directories")
	c.fails("drain s9 --dir "+dirs[1], `no server "s9"`)
	c.prints("drain s1 --dry-run --dir "+dirs[1], "other disks have room")
	c.prints("drain s1 --undo --dir "+dirs[1], "takes pieces again")
	if used := c.disksOf("s1")[1].Used; used == 0 {
		t.Fatal("the disk is empty already")
	}
	c.prints("drain s1 --in 0s --dir "+dirs[1]+"/", "may be destroyed")
	c.prints("drain s1 --in 0s --dir "+dirs[1], "may be destroyed")
	c.fails("drain s1 --undo --dir "+dirs[1], "has been retired")
	c.addFiles(10)
	c.awaitComplete()
	c.fails("drain s1 --in 0s --dir "+dirs[2], "no room")
	c.destroy("s1", dirs[1])
	if fetched := c.fetchedByS1(); fetched > 0 {
		t.Errorf("s1 had to fetch %d pieces", fetched)
	}
	c.kill("s2", "s3")
	must(t, os.RemoveAll(filepath.Join(c.Process("s2").Dir, "pieces")))
	c.restart("s2")
	c.readFiles()
}

func TestADiskThatTheServerCannotSpareIsDrainedOntoOtherServers(t *testing.T) {
	c := startOnSmallDisks(t, 6, func(server string) []int64 {
		if server == "s1" {
			return []int64{96, 256}
		}
		return []int64{352}
	})
	c.addFiles(160)
	c.awaitComplete()
	dir := c.dirs["s1"][1]
	if drained := scripted[api.Moved](c.cluster, "drain s1 --in 0s --dir "+dir); drained.Slots == 0 {
		t.Fatalf("no slot had to move: %+v", c.disksOf("s1"))
	}
	c.destroy("s1", dir)
	if fetched := c.fetchedByS1(); fetched > 0 {
		t.Errorf("s1 had to fetch %d pieces", fetched)
	}
	c.readFiles()
}
