//go:build faults

package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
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

// Another program takes every free byte of one server's disk, and later gives it back.
func TestOneDiskIsFilledFromOutside(t *testing.T) {
	share(t)
	c := startSmallCluster(t, 9)
	l := c.startLoad()
	victim := c.owners(l.hot)[0]
	hog, err := os.Create(fmt.Sprintf("/proc/%d/root%s/hog", c.PID(victim), c.Process(victim).Dir))
	must(t, err)
	must(t, os.Remove(hog.Name())) // its space returns when it is closed
	for block := make([]byte, 64<<10); err == nil; {
		_, err = hog.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	c.logf("the disk of %s is full", victim)
	time.Sleep(outage)
	must(t, hog.Close())
	c.awaitFloorRise(l.hot)
	c.awaitFloorRise(l.hot) // the victim has fetched what it missed
	l.verifyUnharmed()
}
