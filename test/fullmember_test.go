//go:build faults && known

package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
)

// The archive takes no write after one has failed, and etcd ends the process if its own fails.
func TestAControlMemberOutlastsAFullDisk(t *testing.T) {
	share(t)
	const victim = "c1"
	o := placeCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		if p.Name == victim {
			const script = `mkdir -p "$0" && mount -t tmpfs -o size=200m tmpfs "$0" && exec "$@"`
			p.Command = append([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, p.Dir}, p.Command...)
		}
	}})
	died := make(chan error, 6)
	o.Died = func(err error) { died <- err }
	running, err := local.Start(t.Context(), o)
	must(t, err)
	t.Cleanup(running.Stop)
	c := connect(t, running)
	defer c.fillDisk(victim).Close()
	for i := 0; i < 100 && len(died) == 0; i++ { // more than the archive's last page holds
		_ = c.user("s1").createBucket(fmt.Sprintf("%063d", i)) // it may fail with its controller
	}
	var broken error
	select {
	case broken = <-died:
		if !strings.HasPrefix(broken.Error(), victim+" ") {
			t.Fatal(broken)
		}
	case <-time.After(patience):
	}
	known.Bug(t, broken)
}
