//go:build faults

package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/internal/ops/local"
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
	must(t, os.Remove(filepath.Join(c.dirOnSmallDisk("s1"), "pieces", "ballast")))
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

// squeeze takes a server's free space but for some of its reserve, and returns once the controller knows.
func (c *cluster) squeeze(victims ...string) (release func()) {
	c.t.Helper()
	var hogs []*os.File
	for _, victim := range victims {
		hog, err := os.CreateTemp(c.dirOnSmallDisk(victim), "hog")
		must(c.t, err)
		must(c.t, os.Remove(hog.Name()))
		var fs syscall.Statfs_t
		must(c.t, syscall.Fstatfs(int(hog.Fd()), &fs))
		must(c.t, syscall.Fallocate(int(hog.Fd()), 0, 0, int64(fs.Bavail)*fs.Bsize-20<<20)) //nolint:gosec // the disk is small
		hogs = append(hogs, hog)
	}
	c.eventually(func() error {
		for _, s := range c.status().Servers {
			if slices.Contains(victims, s.Name) && !s.Full {
				return fmt.Errorf("%s is not known to be full", s.Name)
			}
		}
		return nil
	})
	return func() {
		for _, hog := range hogs {
			must(c.t, hog.Close())
		}
	}
}

// smallFiles are small files that between them take more than a small disk's reserve.
const (
	smallFiles  = 2500
	crumbBucket = "crumbs"
	crumbSize   = 16 << 10
)

func crumb(i int) string { return fmt.Sprint("crumb-", i) }

func eachCrumb(t *testing.T, do func(i int) error) {
	t.Helper()
	const workers = 8
	errs := make([]error, workers)
	var group sync.WaitGroup
	for w := range workers {
		group.Go(func() {
			for i := w; i < smallFiles && errs[w] == nil; i += workers {
				errs[w] = do(i)
			}
		})
	}
	group.Wait()
	must(t, errors.Join(errs...))
}

func (c *cluster) expectCrumbs(server string) {
	c.t.Helper()
	bucket := crumbBucket
	u, listed := c.user(server), 0
	for pages := s3.NewListObjectsV2Paginator(u.sdk, &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: new("crumb")}); pages.HasMorePages(); {
		page, err := pages.NextPage(u.ctx)
		must(c.t, err)
		listed += len(page.Contents)
	}
	if listed != smallFiles {
		c.t.Fatalf("%s lists %d of %d files", server, listed, smallFiles)
	}
	eachCrumb(c.t, func(i int) error { return u.expect(bucket, crumb(i), content(i, crumbSize)) })
}

func TestAFullOwnerIsReportedAndServesWhenAnotherCrashes(t *testing.T) {
	share(t)
	const bucket = crumbBucket
	c := startCluster(t, local.Options{Servers: 3, Adjust: onSmallDisk})
	u := c.user("s3")
	must(t, u.createBucket(bucket))
	release := c.squeeze("s1")
	eachCrumb(t, func(i int) error { return u.put(bucket, crumb(i), content(i, crumbSize)) })
	c.prints("status", "1 route short of three")
	c.prints("status", "disks full: [s1]")
	c.fails("wait --until complete --timeout 3s", "disks full: [s1]")

	must(t, c.Pause("s2"))
	c.expectCrumbs("s1")
	c.expectCrumbs("s3")
	must(t, c.Resume("s2"))

	release()
	c.prints("wait --until complete", "Every route is complete")
	c.kill("s2")
	c.prints("locate "+bucket+" "+crumb(smallFiles-1), "s1 s3")
	c.expectCrumbs("s1")
}

func TestRoutesGoOnlyWhereThereIsRoomAndLeaveFullOwners(t *testing.T) {
	share(t)
	const bucket = crumbBucket
	c := startCluster(t, local.Options{Servers: 5, Adjust: onSmallDisk})
	must(t, c.user("s1").createBucket(bucket))
	owners := c.owners(bucket)
	u := c.user(owners[2])
	eachCrumb(t, func(i int) error { return u.put(bucket, crumb(i), content(i, crumbSize)) })

	release := c.squeeze(c.serversBut(owners...)...)
	c.fails("move --bucket "+bucket+" --replace 2", "no room")
	c.fails("drain "+owners[0], "no room")
	c.prints("split "+bucket, "is complete")
	c.expectCrumbs(owners[0])
	release()

	defer c.squeeze(owners[0])()
	c.kill(owners[1])
	c.expectCrumbs(owners[2])
	for i := range 8 { // in both halves
		c.eventually(func() error { return u.put(bucket, fmt.Sprint("new-", i), content(i, crumbSize)) })
	}
	c.expectCrumbs(owners[0])
}

func TestAFullServerCostsNewFilesNoCopy(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6, Adjust: onSmallDisk})
	must(t, c.user("s1").createBucket("bucket"))
	victim := c.owners("bucket")[0]
	defer c.squeeze(victim)()
	c.expectNewFilesAvoid("bucket", victim)
}

func TestNoBucketIsCreatedWithoutRoomOnTwoServers(t *testing.T) {
	share(t)
	c := startSmallCluster(t, 3)
	u := c.user("s3")
	release := c.squeeze("s1", "s2")
	if err := u.createBucket("bucket"); errorCode(err) != "InsufficientStorage" {
		t.Fatalf("got %v", err)
	}
	release()
	c.eventually(func() error { return u.createBucket("bucket") })
}
