//go:build faults

package test

import (
	"testing"

	"baton.example/baton/internal/proto/format"
)

func TestOldAndNewServersRefillEachOther(t *testing.T) {
	share(t)
	c := startRelease(t, buildRelease(t, release6), "code=auto", "code-after=1s")
	c.switchTo(binary, "s1", "s2", "s3")
	c.addStage(binary, "halfway")
	c.awaitShards()
	for _, name := range []string{"s2", "s5"} {
		c.kill(name)
		c.wipe(name)
		c.restart(name)
		c.awaitComplete()
		c.awaitShards()
	}
	same(t, "the format", c.status().Format, format.OldestPeer)
	c.expectEverything()
	c.expectFiles()
	c.expectCleanAudit()
}
