package test

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"baton.example/baton/internal/check/harness"
)

var clusters = flag.Int("clusters", max(2, runtime.GOMAXPROCS(0)/3), "how many tests share the machine at a time")

var room = sync.OnceValue(func() *harness.Room { return harness.NewRoom(*clusters) })

// share lets a test run beside others.
func share(t *testing.T) { shareBy(t, room().Enter) }

// shareEarly is share for a test that takes minutes.
func shareEarly(t *testing.T) { shareBy(t, room().EnterFirst) }

func shareBy(t *testing.T, enter func(testing.TB)) {
	skipUnlessWanted(t)
	t.Parallel()
	enter(t)
	reportStalls(t)
}

// watched has the tests that report stalls. One report is enough for a test with several clusters.
var watched sync.Map

func reportStalls(t *testing.T) {
	if _, already := watched.LoadOrStore(t, true); !already {
		harness.ReportStalls(t)
	}
}
