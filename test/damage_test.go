package test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/inject"
)

// damage does harm to each file of a stopped server's store that matches a pattern.
func damage(t *testing.T, dir, pattern string, harm func(path string) error) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(dir, "store", pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file is like %s: %v", pattern, err)
	}
	for _, path := range paths {
		must(t, harm(path))
	}
}

func cutLastByte(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, info.Size()-1)
}

func empty(path string) error { return os.Truncate(path, 0) }

// TestEveryFileIsDamagedInEveryWay, in internal/store/records, has all the cases. This one follows a few to the end.
func TestADamagedServerCatchesUpByItself(t *testing.T) {
	share(t)
	const bucket = "bucket"
	options := forgetful()
	options.Servers = 3
	c := startCluster(t, options)
	u, dir := c.user("s2"), c.Process("s1").Dir
	must(t, u.createBucket(bucket))
	harms := []struct {
		pattern string
		harm    func(string) error
	}{{"index/*.sst", cutLastByte}, {"index/marker.manifest.*", os.Remove}, {"index/MANIFEST-*", empty}, {"journal-*", empty}}
	for i, h := range harms {
		must(t, u.put(bucket, fmt.Sprint("small-", i), content(i, 100)))
		must(t, u.put(bucket, fmt.Sprint("large-", i), content(i, 300_000)))
		must(t, c.Terminate("s1"))
		damage(t, dir, h.pattern, h.harm)
		c.restart("s1")
		c.awaitFloorRise(bucket)
		c.awaitComplete()
		if kept, _ := filepath.Glob(filepath.Join(dir, "store.damaged*", "index")); len(kept) != i+1 {
			t.Fatalf("after damage to %s, these are kept: %v", h.pattern, kept)
		}
	}
	// Only s1 is left with the bytes.
	c.kill("s3")
	for i := range harms {
		if !c.flipBit("s2", content(i, 300_000)[1000:1032]) {
			t.Fatal("s2 has no copy to spoil")
		}
	}
	for i := range harms {
		must(t, c.user("s1").expect(bucket, fmt.Sprint("small-", i), content(i, 100)))
		must(t, c.user("s1").expect(bucket, fmt.Sprint("large-", i), content(i, 300_000)))
	}
}

func TestSurplusConnectionsEndNothingAndLockNobodyOut(t *testing.T) {
	share(t)
	const bucket, surplus, size = "bucket", 1500, 1 << 20
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		if p.Name == "s1" {
			p.Command = append([]string{"sh", "-c", `ulimit -n 1024 && exec "$@"`, "sh"}, p.Command...)
		}
	}})
	must(t, c.user("s2").createBucket(bucket))
	c.kill("s3") // so that every write needs the store of s1
	for i := range surplus {
		conn, err := net.Dial("tcp", strings.TrimPrefix(c.Process("s1").Endpoint, "http://"))
		must(t, err)
		defer conn.Close()
		// Idle in each way: silent, in the middle of a header, and after a request.
		_, err = conn.Write([]byte([]string{"", "GET /", "GET /-/live HTTP/1.1\r\nHost: s1\r\n\r\n"}[i%3]))
		must(t, err)
	}
	began := time.Now()
	must(t, c.user("s1").put(bucket, "first", nil))
	waited := time.Since(began)
	c.logf("a new client waited %v", waited)
	if waited >= 20*time.Second {
		t.Error("a new client had to wait for the others to time out")
	}
	for i := range 20 { // enough to begin new segments
		must(t, c.user("s2").put(bucket, fmt.Sprint(i), content(i, size)))
		must(t, c.user("s1").expect(bucket, fmt.Sprint(i), content(i, size)))
	}
	if log, err := os.ReadFile(c.Process("s1").Log); err != nil || strings.Contains(string(log), "too many open files") {
		t.Error(errors.Join(errors.New("s1 ran out of descriptors"), err))
	}
}

func TestAnIdleServerWithAFrozenDiskIsNotReady(t *testing.T) {
	share(t)
	freezable := variant(t, "-tags", "inject")
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) { p.Command[0] = freezable }})
	s1 := c.Process("s1")
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		must(t, c.Signal("s1", inject.FrozenDisk))
		c.awaitStatus(s1.Endpoint+"/-/ready", want)
		c.awaitStatus(s1.Monitor+"/-/ready", want)
		c.awaitStatus(c.Process("s2").Endpoint+"/-/ready", http.StatusOK)
	}
}
