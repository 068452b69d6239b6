package test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
)

// Deleted files, overwritten files and a former owner's copies all leave the disks, and so do the tombstones.
func TestForgettingFreesRecordsAndBytes(t *testing.T) {
	share(t)
	const bucket, files, size = "scratch", 150, 1 << 20
	options := forgetful()
	options.Servers = 6
	c := startCluster(t, options)
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	key := func(i int) string { return fmt.Sprint("file-", i) }
	for i := range files {
		must(t, u.put(bucket, key(i), content(i, size)))
	}
	old := c.owners(bucket)
	c.move(admin.Move{Bucket: bucket, Replace: 3, In: time.Second})
	c.awaitComplete()
	heirs := c.owners(bucket)
	for _, name := range heirs {
		if used := c.diskUse(name); used < files*size {
			t.Fatalf("%s owns %d bytes and uses %d", name, files*size, used)
		}
	}
	// What is left is the open segments, the index and the reserve for a full disk.
	const overhead = 50 << 20
	c.awaitDiskUse(old, overhead)

	want := map[string][]byte{}
	for i := range files {
		switch i % 10 {
		case 0:
			want[key(i)] = content(i, size)
		case 1, 2, 3, 4:
			want[key(i)] = []byte("smaller")
			must(t, u.put(bucket, key(i), want[key(i)]))
		default:
			want[key(i)] = nil
			must(t, u.delete(bucket, key(i)))
		}
	}
	c.awaitDiskUse(heirs, overhead+2*files/10*size)
	for name, body := range want {
		c.eventually(func() error {
			at, err := c.operator.Locate(bucket, name)
			if body == nil && err != nil && strings.Contains(err.Error(), "has no key") {
				return nil
			}
			if err == nil && (body == nil || len(at.Record) != 3 || len(at.Bytes) != 3) {
				err = fmt.Errorf("want three copies of a live file, and no trace of a deleted one: %+v", at)
			}
			return err
		})
		must(t, u.expect(bucket, name, body))
	}
}

func (c *cluster) awaitDiskUse(servers []string, limit int64) {
	c.t.Helper()
	for _, name := range servers {
		c.eventually(func() error {
			if used := c.diskUse(name); used > limit {
				return fmt.Errorf("%s uses %d MiB, and needs at most %d", name, used>>20, limit>>20)
			}
			return nil
		})
		c.logf("%s is down to %d MiB", name, c.diskUse(name)>>20)
	}
}

// diskUse asks the file system, not the server.
func (c *cluster) diskUse(name string) (bytes int64) {
	c.t.Helper()
	must(c.t, filepath.WalkDir(c.Process(name).Dir, func(path string, _ fs.DirEntry, err error) error {
		var stat syscall.Stat_t
		if err == nil {
			err = syscall.Stat(path, &stat)
		}
		bytes += stat.Blocks * 512
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return bytes
}
