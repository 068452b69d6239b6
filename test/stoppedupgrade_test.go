//go:build faults

package test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

func TestAClusterWithCodesUpgradesAfterAStop(t *testing.T) {
	t.Parallel()
	for _, release := range []string{release3, release4, release5} {
		t.Run(release, func(t *testing.T) {
			share(t)
			c, l := upgradeAfterAStop(t, release, "code=auto", "code-after=1s")
			c.awaitShards()
			l.verify(fullRestartLimit)
			c.expectCleanAudit()
		})
	}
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
	c.fails("status", "either stop every process and start them all with this program, or first roll out the releases up to 0.6.0")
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
