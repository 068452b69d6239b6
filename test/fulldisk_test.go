//go:build faults

package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/internal/local"
)

// onSmallDisk runs a server on a tmpfs of its own. That takes a user namespace, and no root.
func onSmallDisk(p *local.Process) {
	if p.Endpoint != "" {
		const script = `mkdir -p "$0" && mount -t tmpfs -o size=160m tmpfs "$0" && exec "$@"`
		p.Command = append([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, p.Dir}, p.Command...)
	}
}

func startSmallCluster(t *testing.T, servers int) *cluster {
	options := forgetful()
	options.Servers, options.Adjust = servers, onSmallDisk
	return startCluster(t, options)
}

func TestFullDisksRefuseWritesServeTheRestAndRecover(t *testing.T) {
	share(t)
	const bucket, size = "hoard", 1 << 20
	c := startSmallCluster(t, 3)
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	key := func(i int) string { return fmt.Sprint("file-", i) }
	files := 0
	for ; ; files++ {
		err := u.put(bucket, key(files), content(files, size))
		if e, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && e.HTTPStatusCode() == http.StatusInsufficientStorage {
			c.logf("after %d files: %v", files, err)
			break
		}
		must(t, err)
	}
	if files < 80 {
		t.Fatalf("disks of 160 MiB took only %d MiB", files)
	}
	c.awaitFloorRise(bucket) // fences and handovers still have room
	must(t, u.expect(bucket, key(files), nil))
	for i := range files {
		must(t, c.user(c.serversBut()[i%3]).expect(bucket, key(i), content(i, size)))
		if i%3 != 0 { // leaves a live file in every segment, so space comes back only by compaction
			must(t, u.delete(bucket, key(i)))
		}
	}
	for i := range files / 3 {
		c.eventually(func() error { return u.put(bucket, key(files+i), content(i, size)) })
	}
	for i := 0; i < files; i += 3 {
		must(t, u.expect(bucket, key(i), content(i, size)))
	}
}

func (c *cluster) dirOnSmallDisk(server string) string {
	return fmt.Sprintf("/proc/%d/root%s", c.PID(server), c.Process(server).Dir)
}

// fillDisk returns the file that has taken all the room.
func (c *cluster) fillDisk(victim string) *os.File {
	t := c.t
	hog, err := os.Create(filepath.Join(c.dirOnSmallDisk(victim), "hog"))
	must(t, err)
	must(t, os.Remove(hog.Name())) // its space returns when it is closed
	for block := make([]byte, 64<<10); err == nil; {
		_, err = hog.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	c.logf("the disk of %s is full", victim)
	return hog
}

// Another program takes every free byte of one server's disk, and later gives it back.
func TestOneDiskIsFilledFromOutside(t *testing.T) {
	share(t)
	c := startSmallCluster(t, 9)
	l := c.startLoad()
	victim := c.owners(l.hot)[0]
	hog := c.fillDisk(victim)
	time.Sleep(outage)
	must(t, hog.Close())
	c.awaitFloorRise(l.hot)
	c.awaitFloorRise(l.hot) // the victim has fetched what it missed
	l.verifyUnharmed()
}

func TestSIGTERMEndsAServerWhoseDeviceHasNoRoom(t *testing.T) {
	share(t)
	c := startSmallCluster(t, 3)
	u := c.user("s2")
	must(t, u.createBucket("bucket"))
	must(t, u.put("bucket", "file", []byte("what closing will have to flush")))
	hog := c.fillDisk("s1")
	must(t, os.Remove(filepath.Join(c.dirOnSmallDisk("s1"), "store", "ballast")))
	for block, err := make([]byte, 4<<10), error(nil); err == nil; {
		_, err = hog.Write(block)
	}
	defer hog.Close()
	pid := c.PID("s1")
	hung := time.AfterFunc(patience, func() { _ = syscall.Kill(pid, syscall.SIGKILL) })
	must(t, c.Terminate("s1"))
	if !hung.Stop() {
		t.Error("the server had to be killed")
	}
	if log, err := os.ReadFile(c.Process("s1").Log); !strings.Contains(string(log), "closing takes too long") {
		t.Errorf("closing was not held up, so nothing was tested: %v\n%s", err, log)
	}
}
