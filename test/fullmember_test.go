//go:build faults

package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/ops/local"
)

// The archive takes no write after one has failed, and etcd ends the process if its own fails.
func TestAControlMemberOutlastsAFullDisk(t *testing.T) {
	share(t)
	const victim = "c1"
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		if p.Name == victim {
			const script = `mkdir -p "$0" && mount -t tmpfs -o size=200m tmpfs "$0" && exec "$@"`
			p.Command = append([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, p.Dir}, p.Command...)
		}
	}})
	dir, buckets := c.dirOnSmallDisk(victim), 0
	createBucket := func() error {
		buckets++
		return c.user("s1").createBucket(fmt.Sprintf("%063d", buckets))
	}
	// Room that is set aside for one of the two leaves the failure to the other. It must be too little to return with.
	for _, spared := range []string{"etcd/member/snap/db", "config"} {
		c.awaitStatus(c.Process(victim).Monitor+"/-/ready", http.StatusOK)
		file, err := os.OpenFile(filepath.Join(dir, spared), os.O_WRONLY, 0)
		must(t, err)
		must(t, errors.Join(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 4<<20), file.Close()))
		hog := c.fillDisk(victim)
		c.eventually(func() error {
			for range 10 {
				_ = createBucket() // it may fail with its controller
			}
			if _, err := os.Stat(filepath.Join(dir, "etcd")); err == nil {
				return errors.New("the member has not left the control plane")
			}
			return nil
		})
		c.eventually(createBucket)
		must(t, hog.Close())
	}
	c.awaitStatus(c.Process(victim).Monitor+"/-/ready", http.StatusOK)
	c.kill("c2")
	c.eventually(createBucket)
}
