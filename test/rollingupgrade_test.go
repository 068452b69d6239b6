//go:build faults

package test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/format"
)

// The load has conditional writes and slow uploads, and its whole history is checked.
func TestRollingUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, release6)
	for name, upgrade := range map[string]func(c *upgrading, mixed func(stage string)){
		"servers first": func(c *upgrading, mixed func(string)) {
			c.switchInOrder(slices.Concat(c.serversBut(), c.controls()), mixed)
		},
		"control members first": func(c *upgrading, mixed func(string)) {
			c.switchInOrder(slices.Concat(c.controls(), c.serversBut()), mixed)
		},
		"by redeploy": (*upgrading).switchByRedeploy,
	} {
		t.Run(name, func(t *testing.T) {
			share(t)
			c := startRelease(t, old, "code=auto", "code-after=1s")
			c.addStage(old, "before")
			c.awaitShards()
			l := c.startLoad()
			behind, oldGateway := c.startLoadBehindAGatewayOf(old, l.grace)
			must(t, c.user("s1").createBucket("films"))
			verifyUploads := c.keepUploading("films", c.serversBut())

			upgrade(c, func(stage string) {
				c.addStage(binary, stage)
				stopMoving := c.keepMoving(append(l.bench.Buckets(), "films", "before"))
				c.awaitFloorRise(l.hot)
				stopMoving()
				c.awaitComplete()
				same(t, "the format while a process is older", c.status().Format, format.OldestPeer)
				for _, server := range c.serversBut() {
					_, err := c.user(server).assumeRole("")
					if err == nil || c.Process(server).Command[0] == binary && errorCode(err) != "InvalidAction" {
						t.Errorf("while a process is older, AssumeRole at %s ends with %v", server, err)
					}
				}
				c.expectEverything()
			})
			c.awaitFormat(format.Newest)
			c.addStage(binary, "after")
			c.awaitFloorRise(l.hot)
			inSession := c.user(oldGateway).in(c.beginSession(oldGateway, policyAllowing("films/ann", "s3:*Object")))
			text := []byte("text")
			must(t, errors.Join(inSession.put("films", "ann", text), inSession.expect("films", "ann", text), inSession.delete("films", "ann")))
			c.completeUploads()
			c.expectEverything()
			verifyUploads()
			c.prints("drain s1 --in 0s", "may be destroyed")
			l.verify(singleFaultLimit)
			behind.verify(singleFaultLimit)
			c.expectFiles()
			c.expectCleanAudit()
		})
	}
}

// startLoadBehindAGatewayOf has plain clients use buckets with versions. The gateway, and so its Go client, is never upgraded.
func (c *upgrading) startLoadBehindAGatewayOf(program string, grace time.Duration) (_ *load, gateway string) {
	key := askWith[keyPair](c.cluster, program, "key", "create", "gw", "--gateway")
	name, err := c.AddGateway(c.t.Context(), program, c.gatewayFile(key))
	must(c.t, err)
	target, w := storm.Target(c.Running, bench.Plain), collidingWorkload()
	target.Endpoints, target.Direct = []string{c.Process(name).Endpoint}, false
	w.Name, w.Buckets, w.Versioning, w.Swappers = "behind", versionedBuckets, true, 2
	return c.startAgainst(target, loadRate*versionedBuckets/loadBuckets, grace, w), name
}

// switchInOrder stops to call mixed when half of the servers are new, and again when only one process is old.
func (c *upgrading) switchInOrder(order []string, mixed func(stage string)) {
	half, last := slices.Index(order, "s4"), len(order)-1
	c.switchTo(binary, order[:half]...)
	mixed("halfway")
	c.switchTo(binary, order[half:last]...)
	mixed("nearly")
	c.switchTo(binary, order[last])
}

// switchByRedeploy takes the steps of the manual.
func (c *upgrading) switchByRedeploy(mixed func(stage string)) {
	c.switchTo(binary, c.controls()...)
	c.kill("s6")
	c.wipe("s6") // so that the old program has to read a snapshot of the new one's
	c.restart("s6")
	c.awaitComplete()
	mixed("halfway")
	restart := func(turn api.Turn) error {
		c.Process(turn.Name).Command[0] = binary
		return errors.Join(c.Terminate(turn.Name), c.Restart(turn.Name))
	}
	_, err := c.operator.Redeploy(c.t.Context(), admin.Redeploy{Timeout: patience, Batch: 1, Restart: restart})
	must(c.t, err)
}
