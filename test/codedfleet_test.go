package test

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// startCodingUnderLoad starts a cluster that codes blobs after a second, with checked load of files that gain from that.
// A file that is written once stays to the end, in shards.
func startCodingUnderLoad(t *testing.T, servers int, settings ...string) (*cluster, *load) {
	share(t)
	c := startCluster(t, local.Options{Servers: servers, Settings: append(settings, "code-after=1s")})
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Zipf = loadBuckets, 30, 30, 1
	w.Size, w.Tail, w.Puts, w.NewKeys = 150<<10, 0.5, 0.08, 0
	l := c.startWorkload(w)
	c.awaitCoded()
	return c, l
}

func (c *cluster) awaitCoded() {
	c.t.Helper()
	c.prints("wait --until coded --timeout "+patience.String(), "for each byte")
}

// expectCoding checks the code that new groups get, and how many servers the weakest coded blob can lose.
// The cluster must be complete, and all that is due now coded, except in groups that have too few servers.
// Only those may hold up the operator's wait.
func (c *cluster) expectCoding(code string, failures int) {
	c.t.Helper()
	var s api.Storage
	began := time.Now()
	c.eventually(func() error {
		status := c.status()
		s = status.Storage
		if s.Overdue > time.Since(began) || s.Code != code || s.Blobs.Coded == nil || *s.Blobs.Coded != failures {
			out, _ := c.typed("status")
			return fmt.Errorf("want no old backlog, %s, and coded blobs that can lose %d servers:\n%s", code, failures, out)
		}
		return status.HoldUp(api.Complete)
	})
	if s.PausedGroups == 0 {
		c.awaitCoded()
	}
}

func TestACodedClusterDrainsToThreeServersAndGrowsUnderLoad(t *testing.T) {
	c, l := startCodingUnderLoad(t, 6)
	c.expectCoding("3+3", 3)
	for _, name := range []string{"s4", "s5", "s6"} {
		c.prints("drain "+name+" --in 1s", "may be destroyed")
	}
	c.expectCoding("none", 1)
	c.prints("status", "can lose 1 more server")
	for range 3 {
		_, err := c.AddServer(t.Context())
		must(t, err)
	}
	c.expectCoding("3+3", 3)
	c.prints("rebalance --in 1s --wait", "complete")
	l.verifyUnharmed()
}

// The two are in one zone, so they share no route, and no group's copies.
func TestTwoDeadServersOfACodedClusterAreReplacedUnasked(t *testing.T) {
	c, l := startCodingUnderLoad(t, 12, "replace-after=2s")
	c.expectCoding("5+4", 4)
	l.serverFails = true
	c.kill("s1", "s4")
	c.eventually(func() error {
		for _, s := range c.status().Servers {
			if (s.Name == "s1" || s.Name == "s4") && s.Slots > 0 {
				return fmt.Errorf("%s still has %d slots", s.Name, s.Slots)
			}
		}
		return nil
	})
	c.expectCoding("3+3", 3) // the zone has two servers left, so one of them has two shards of each 5+4
	l.verify(singleFaultLimit)
}
