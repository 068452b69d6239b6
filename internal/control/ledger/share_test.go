package ledger

import (
	"runtime"
	"testing"

	"baton.example/baton/internal/check/harness"
)

// room gives each cluster of etcd two cores, which it needs under the race detector.
var room = harness.NewRoom(max(2, runtime.GOMAXPROCS(0)/2))

// share lets a test run beside others.
func share(t *testing.T) {
	t.Parallel()
	room.Enter(t)
	harness.ReportStalls(t)
}
