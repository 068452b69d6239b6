//go:build faults

package test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/format"
)

// format2Commit is the release 0.2.0.
const format2Commit = "2b4720e"

// buildRelease builds a commit of this repository.
func buildRelease(t *testing.T, commit string) string {
	dir := t.TempDir()
	const script = `git -C .. archive "$0" | tar -x -C "$1" && cd "$1" && go build ./cmd/baton`
	if out, err := exec.Command("sh", "-c", script, commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(dir, "baton")
}

func TestRollingUpgradeFromFormat2(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, format2Commit)
	for _, first := range []string{"servers", "control members"} {
		t.Run(first+" first", func(t *testing.T) {
			share(t)
			options, further := forgetful(), t.TempDir()
			options.Servers, options.Adjust = 6, func(p *local.Process) {
				p.Command[0] = old
				if p.Endpoint != "" {
					p.Command = append(p.Command, "--dir", filepath.Join(further, p.Name))
				}
			}
			c := startCluster(t, options)
			l := c.startLoad()
			stopMoving := c.keepMoving(l.bench.Buckets())
			c.awaitFloorRise(l.hot)
			stopMoving()

			order := slices.Concat(c.serversBut(), c.controls())
			if first != "servers" {
				slices.Reverse(order)
			}
			last := len(order) - 1
			keys := []keyPair{ask[keyPair](c, "key", "create", "before", "--read", l.hot)}
			c.switchTo(binary, order[:last]...)
			c.awaitFloorRise(l.hot)
			same(t, "the format while one process is older", c.status().Format, 2)
			keys = append(keys, ask[keyPair](c, "key", "create", "during", "--read", l.hot))
			c.expectRefusal("secret rotate", "once every process has been upgraded")
			c.switchTo(binary, order[last])
			c.awaitFormat(format.Newest)
			for _, key := range keys {
				must(t, c.as(key).user("s2").expect(l.hot, "absent", nil))
			}
			c.prints("drain s1 --in 0s", "may be destroyed")
			l.verify(singleFaultLimit)
			scripted[api.Audited](c, "audit --read")
		})
	}
}
