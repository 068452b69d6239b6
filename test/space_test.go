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

	"baton.example/baton/internal/proto/api"
)

// Deleted and overwritten files leave every disk, and so do the tombstones and a former owner's records.
func TestForgettingFreesRecordsAndBytes(t *testing.T) {
	share(t)
	const bucket, files, size = "scratch", 450, 1 << 20
	options := forgetful()
	options.Servers = 6
	c := startCluster(t, options)
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	key := func(i int) string { return fmt.Sprint("file-", i) }
	for i := range files {
		must(t, u.put(bucket, key(i), content(i, size)))
	}
	c.move(api.Move{Bucket: bucket, Replace: 3, In: time.Second})
	c.awaitComplete()
	var servers []string
	var used int64
	for i := range options.Servers {
		servers = append(servers, fmt.Sprint("s", i+1))
		used += c.diskUse(servers[i])
	}
	if used < 3*files*size {
		t.Fatalf("the servers hold three copies of %d bytes and use %d", files*size, used)
	}
	// What is left is the record store's open segments, index and reserve, and the piece store's log and slack.
	const overhead = (50 + 16 + 32) << 20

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
	c.awaitDiskUse(servers, overhead+files/10*size)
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
	if c.fleet != nil {
		bytes, _, err := c.fleet.Space(name)
		must(c.t, err)
		return bytes
	}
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
