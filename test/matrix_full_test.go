//go:build faults

package test

import (
	"path/filepath"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

const fullMatrix = true

func TestStormAtSeventyPercent(t *testing.T) { runStorm(t, 0.7, singleFaultLimit, nil) }

// A process that meets a race exits, which fails the test. Such a build is ten times as slow, so it is held to the promised minute.
func TestStormOnARaceBuildWithTheCache(t *testing.T) {
	raced := filepath.Join(t.TempDir(), "baton")
	must(t, build(raced, "-race"))
	runStorm(t, 0.25, time.Minute, func(p *local.Process) {
		p.Command = append([]string{"env", "-u", "BATON_CACHE", "GORACE=halt_on_error=1", raced}, p.Command[1:]...)
	})
}
