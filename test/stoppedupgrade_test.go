//go:build faults

package test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

func TestAClusterOfFormat3UpgradesAfterAStop(t *testing.T) {
	share(t)
	c, l := upgradeAfterAStop(t, release3, "code=auto", "code-after=1s")
	c.awaitShards()
	l.verify(fullRestartLimit)
	c.expectCleanAudit()
}

func TestAClusterOfFormat2UpgradesAfterAStopAndKeepsCopiesUntilACodeIsChosen(t *testing.T) {
	share(t)
	c, l := upgradeAfterAStop(t, release2)
	c.choose("code-after", "1s")
	time.Sleep(5 * time.Second)
	same(t, "the code after an upgrade", c.status().Settings["code"], "none")
	for key := range c.files {
		for _, b := range c.locate(codedBucket, key).Blobs {
			if len(b.Copies) != config.Copies || len(b.Shards) > 0 {
				t.Fatalf("no code has been chosen, and %s has %+v", key, b)
			}
		}
	}

	c.choose("code", "auto")
	c.awaitShards()
	c.prints("drain s1 --in 0s", "may be destroyed")
	c.expectFiles()
	l.verify(fullRestartLimit)
	c.expectCleanAudit()
}

// The manual's other way has no stop. Clients use a balancer's name that 0.3.0 never had to be told.
func TestAClusterOfFormat3UpgradesThroughTheLastReleaseAndKeepsItsHost(t *testing.T) {
	share(t)
	const host = "lb.corp.test"
	old, bridge := buildRelease(t, release3), buildRelease(t, release4)
	options := forgetful()
	options.Servers, options.Adjust = 4, func(p *local.Process) { p.Command[0] = old }
	c := startCluster(t, options)
	must(t, c.user("s1").createBucket("logs"))
	must(t, c.putVia(host, "logs/first", "first", http.StatusOK))
	for _, name := range slices.Concat(c.controls(), c.serversBut()) {
		must(t, c.Terminate(name))
		c.Process(name).Command[0] = bridge
		c.restart(name)
		c.awaitStatus(c.Process(name).Monitor+"/-/ready", http.StatusOK)
		askWith[any](c, bridge, "wait", "--until", "complete")
	}
	c.awaitFormat(format.OldestPeer)

	c.switchTo(binary, append(c.controls(), "s1")...)
	must(t, c.putVia(host, "logs/today", "during", http.StatusOK))
	c.switchTo(binary, c.serversBut("s1")...)
	c.awaitFloorRise("logs")
	c.awaitFloorRise("logs") // that takes longer than grace, for which the controller watches
	same(t, "the format while clients use an unknown host", c.status().Format, format.OldestPeer)
	c.prints("status", "--domain "+host+" ")
	must(t, c.putVia(host, "logs/today", "held", http.StatusOK))

	c.Process("s2").Command = append(c.Process("s2").Command, "--domain", host)
	c.switchTo(binary, "s2")
	c.awaitFormat(format.Newest)
	c.eventually(func() error { return c.putVia("misspelt.corp.test", "logs/other", "", http.StatusBadRequest) })
	must(t, c.putVia(host, "logs/today", "after", http.StatusOK))
	must(t, c.putVia("misspelt.corp.test", "logs/today", "misplaced", http.StatusBadRequest))
	must(t, c.user("s3").expect("logs", "today", []byte("after")))
	must(t, c.user("s3").expect("logs", "first", []byte("first")))
}

// upgradeAfterAStop kills all the processes of a release under load, and starts them with this program.
func upgradeAfterAStop(t *testing.T, commit string, settings ...string) (*upgrading, *load) {
	old := buildRelease(t, commit)
	c := startRelease(t, old, settings...)
	c.addStage(old, "before")
	if slices.Contains(settings, "code=auto") {
		c.eventually(func() error {
			// The last file to be stored is the last to be old enough.
			return isCoded(askWith[admin.Location](c.cluster, old, "locate", codedBucket, "29").Blobs[0], c.code)
		})
	}
	c.fails("status", "either stop every process and start them all with this program, or first roll out 0.4.0")
	l := c.startWorkloadUnder(time.Second, collidingWorkload())
	askWith[any](c.cluster, old, "move", "--bucket", l.hot, "--in", "2s")
	askWith[any](c.cluster, old, "wait", "--until", "complete")

	all := slices.Concat(c.controls(), c.serversBut())
	c.kill(all...)
	for _, name := range all {
		c.Process(name).Command[0] = binary
	}
	c.restart(all...)
	for _, name := range c.serversBut() {
		log, err := os.ReadFile(c.Process(name).Log)
		must(t, err)
		if bytes.Contains(log, []byte("disk_intact=false")) {
			t.Errorf("%s did not take its disk as it was:\n%s", name, log)
		}
	}
	c.awaitFormat(format.Newest)
	if c.status().Cluster == 0 {
		t.Error("the cluster has no id")
	}
	c.awaitComplete()
	c.addStage(binary, "after")
	c.awaitFloorRise(l.hot)
	c.completeUploads()
	c.expectEverything()
	return c, l
}

// choose restarts the control members one by one with a setting, as an operator would.
func (c *cluster) choose(name, value string) {
	c.t.Helper()
	for _, member := range c.controls() {
		p := c.Process(member)
		p.Command = append(p.Command, "--set", name+"="+value)
		c.switchTo(binary, member)
	}
	c.eventually(func() error {
		if now := c.status().Settings[name]; now != value {
			return fmt.Errorf("%s is still %s", name, now)
		}
		return nil
	})
}
