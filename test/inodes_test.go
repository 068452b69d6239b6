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

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func TestDisksOutOfInodesRefuseWritesServeTheRestAndRecover(t *testing.T) {
	share(t)
	const bucket, inodes = "hoard", 1000
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		onSmallDisk(p)
		for i := range p.Command {
			p.Command[i] = strings.Replace(p.Command[i], "size=160m", fmt.Sprint("size=400m,nr_inodes=", inodes), 1)
		}
	}})
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	must(t, u.put(bucket, "kept", content(1, 100_000)))
	must(t, u.put(bucket, "doomed", content(2, 100)))

	hog := func(server string, i int) string {
		return filepath.Join(c.dirOnSmallDisk(server), fmt.Sprint("hog-", i))
	}
	for _, server := range c.serversBut() {
		var err error
		for i := 0; err == nil; i++ {
			err = os.WriteFile(hog(server, i), nil, 0o600)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	c.eventually(func() error {
		for _, s := range c.status().Servers {
			if s.Health != api.Up || !s.Full {
				return fmt.Errorf("want %s up and full: %+v", s.Name, s)
			}
		}
		return nil
	})
	for began := time.Now(); time.Since(began) < outage; {
		for _, size := range []int{15_000, 100_000, 3 << 20} {
			err := u.put(bucket, "new", content(3, size))
			if e, ok := errors.AsType[*smithyhttp.ResponseError](err); !ok || e.HTTPStatusCode() != http.StatusInsufficientStorage {
				t.Fatalf("a PUT of %d bytes got %v", size, err)
			}
		}
		must(t, u.expect(bucket, "kept", content(1, 100_000)))
	}
	must(t, u.delete(bucket, "doomed"))
	must(t, u.expect(bucket, "doomed", nil))

	for _, server := range c.serversBut() {
		for i := range inodes / 2 {
			must(t, os.Remove(hog(server, i)))
		}
	}
	c.eventually(func() error { return u.put(bucket, "new", content(3, 100_000)) })
	must(t, u.expect(bucket, "new", content(3, 100_000)))
}
