//go:build faults

package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/config"
)

func TestAnUpgradedClusterKeepsCopiesUntilItsOperatorChoosesACode(t *testing.T) {
	share(t)
	old := buildRelease(t, format2Commit)
	options := forgetful()
	options.Servers, options.Adjust = 6, func(p *local.Process) { p.Command[0] = old }
	c := startCluster(t, options)
	a := &archive{cluster: c, code: config.NewCode(3, 3), files: map[string][]byte{}}
	must(t, c.user("s1").createBucket(codedBucket))
	for i := range 30 {
		key := fmt.Sprint(i)
		a.files[key] = content(i, 300_000+i%2<<21)
		must(t, c.user("s1").put(codedBucket, key, a.files[key]))
	}
	l := c.startLoad()
	c.switchTo(binary, slices.Concat(c.serversBut(), c.controls())...)
	c.eventually(func() error {
		if level := c.status().Format; level < config.CodingFormat {
			return fmt.Errorf("the cluster still has format %d", level)
		}
		return nil
	})

	c.choose("code-after", "1s")
	time.Sleep(5 * time.Second)
	same(t, "the code after an upgrade", c.status().Settings["code"], "none")
	for key := range a.files {
		for _, b := range c.locate(codedBucket, key).Blobs {
			if len(b.Copies) != config.Copies || len(b.Shards) > 0 {
				t.Fatalf("no code has been chosen, and %s has %+v", key, b)
			}
		}
	}

	c.choose("code", "auto")
	a.awaitShards()
	a.expectFiles()
	l.verify(singleFaultLimit)
	if found := c.audit("--read"); found.Unreachable+len(found.Lost) > 0 {
		t.Errorf("the audit found %+v", found)
	}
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
