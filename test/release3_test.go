//go:build faults

package test

import (
	"fmt"
	"slices"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

// format3Commit is the release 0.3.0.
const format3Commit = "0db1ea2"

func TestRollingUpgradeFromFormat3WithCodedFiles(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, format3Commit)
	for _, first := range []string{"servers", "control members"} {
		t.Run(first+" first", func(t *testing.T) {
			share(t)
			options := forgetful()
			options.Servers, options.Adjust = 6, func(p *local.Process) { p.Command[0] = old }
			options.Settings = append(options.Settings, "code=auto", "code-after=1s")
			c := startCluster(t, options)
			a := &archive{cluster: c, code: config.NewCode(3, 3), files: map[string][]byte{}}
			must(t, c.user("s1").createBucket(codedBucket))
			for i := range 20 {
				key := fmt.Sprint(i)
				a.files[key] = content(i, 300_000+i%2<<21)
				must(t, c.user("s1").put(codedBucket, key, a.files[key]))
			}
			a.awaitShards()
			l := c.startLoad()

			order := slices.Concat(c.serversBut(), c.controls())
			if first != "servers" {
				slices.Reverse(order)
			}
			last := len(order) - 1
			c.switchTo(binary, order[:last]...)
			c.awaitFloorRise(l.hot)
			same(t, "the format while one process is older", c.status().Format, 3)
			a.expectFiles()
			c.switchTo(binary, order[last])
			c.awaitFormat(format.Newest)
			c.awaitFloorRise(l.hot)
			l.verify(singleFaultLimit)
			a.expectFiles()
			scripted[api.Audited](c, "audit --read")
		})
	}
}
