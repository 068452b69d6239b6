//go:build faults

package test

import (
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

const fullMatrix = true

func TestStormAtSeventyPercent(t *testing.T) { runStorm(t, 0.7) }

// A process that meets a race exits, which fails the test. Such a build is ten times as slow, so it is held to the promised minute.
func TestHandoversAndACrashOnARaceBuildWithTheCache(t *testing.T) {
	raced, options := variant(t, "-race"), forgetful()
	options.Servers, options.Adjust = 6, func(p *local.Process) {
		p.Command = append([]string{"env", "-u", "BATON_CACHE", "GORACE=halt_on_error=1", raced}, p.Command[1:]...)
	}
	options.Settings = append(options.Settings, "code=auto", "code-above=16KiB", "code-after=1s")
	c := startCluster(t, options)
	l := c.startLoad()
	stopMoving := c.keepMoving(l.bench.Buckets())
	c.awaitFloorRise(l.hot)
	c.kill("s1")
	time.Sleep(outage)
	c.restart("s1")
	c.awaitFloorRise(l.hot)
	stopMoving()
	c.awaitComplete()
	l.verify(time.Minute)
}
