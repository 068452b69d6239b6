package test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/tip"
)

// powerCutLimit is how long a route with no dead owner may refuse after every machine has lost power.
const powerCutLimit = 30 * time.Second

// cutPower kills processes, and clears what their machines kept in memory.
func (c *cluster) cutPower(names ...string) {
	c.t.Helper()
	c.kill(names...)
	for _, name := range names {
		kept := tip.Open(c.Process(name).Dir, slog.New(slog.DiscardHandler))
		kept.Set(tip.Mark{})
		must(c.t, kept.Close())
	}
}

func TestEveryMachineRebootsAndTwoServersStayDead(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 9})
	l := c.startLoad()
	dead := []string{"s4", "s7"} // in the zone of s1
	for _, bucket := range l.bench.Buckets() {
		if !slices.Contains(c.owners(bucket), "s1") {
			c.move(api.Move{Bucket: bucket, To: "s1", In: time.Second})
		}
	}
	c.awaitComplete()
	c.cutPower(slices.Concat(c.controls(), c.serversBut())...)
	c.restart(slices.Concat(c.controls(), c.serversBut(dead...))...)
	c.logf("the other servers are ready")
	(&trail{c: c}).extend(3)
	if result := l.verify(powerCutLimit); len(result.Errors) == 0 {
		t.Error("the load did not notice the power cut")
	}
}

func TestTheConfigChangesWithoutAZoneAndOneMoreServerButNotTwo(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6})
	change := func() error {
		_, err := c.operator.CreateKey(api.CreateKey{Name: "team", Admin: true})
		return err
	}
	c.kill("c1", "s1", "s4", "s2")
	must(t, change())

	c.kill("s3")
	if err := change(); err == nil || !strings.Contains(err.Error(), "baton control recover --lost") {
		t.Fatalf("with two servers of six: %v", err)
	}
	c.awaitHealth("s3", api.Down) // the status is still given
	c.prints("control recover --lost s1,s2,s3,s4", "is serving config")
	must(t, change())
}

// After each server has said that it is ready, no call waits for a route to start.
func TestReadyMeansReadyAfterAColdStart(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 9})
	l := c.startLoad()
	everything := slices.Concat(c.controls(), c.serversBut())
	c.cutPower(everything...)
	c.restart(everything...)
	c.kill(c.controls()...) // whatever does not serve by now never will
	for _, server := range c.serversBut() {
		for _, bucket := range l.bench.Buckets() {
			must(t, c.user(server).put(bucket, "probe", content(1, 100_000)))
		}
	}
	l.verify(powerCutLimit)
}

func TestTwoProcessesRestartWhileTheControlPlaneIsDown(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6})
	l := c.startLoad()
	pair := c.owners(l.hot)[:2]
	u := c.user(c.serversBut(pair...)[0])
	must(t, u.put(l.hot, "probe", []byte("before")))
	c.awaitComplete()
	c.kill(c.controls()...)
	c.kill(pair...)
	for _, name := range pair {
		must(t, c.Restart(name))
	}
	c.eventually(func() error { return u.expect(l.hot, "probe", []byte("before")) })
	must(t, u.put(l.hot, "probe", content(1, 100_000)))
	l.verify(fullRestartLimit) // which reads every key back

	c.restart(c.controls()...)
	for _, name := range pair {
		must(t, c.AwaitReady(t.Context(), name))
		must(t, c.user(name).expect(l.hot, "probe", content(1, 100_000)))
	}
}
