//go:build faults

package test

import (
	"fmt"
	"runtime"
	"testing"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
)

// roomInMemory bounds the lived-in fleets that run at once. Their disks take 1 GiB of memory for each server.
var roomInMemory = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/8))

// growFleet returns a fleet with room for the workload's files.
func growFleet(t *testing.T, o local.Options, w bench.Workload) *cluster {
	t.Helper()
	fleet, err := storm.StartLivedIn(t.Context(), placeCluster(t, o), w)
	must(t, err)
	t.Cleanup(fleet.Stop)
	c := connect(t, fleet.Running)
	c.fleet = fleet
	return c
}

// onLivedInFleet runs a test on a full fleet, whose old files share the load's buckets, and then reads those files back.
func onLivedInFleet(t *testing.T, buckets int, test func(start func(*testing.T, local.Options) *cluster)) {
	t.Parallel()
	roomInMemory <- struct{}{}
	t.Cleanup(func() { <-roomInMemory })
	w := bench.DefaultWorkload()
	w.Buckets = buckets
	var c *cluster
	test(func(t *testing.T, o local.Options) *cluster {
		c = growFleet(t, o, w)
		must(t, c.fleet.Fill(t.Context()))
		return c
	})
	must(t, c.fleet.Verify(t.Context(), nil))
}

// The main job as Lanternly has it: files of 300 KB, at 70% of capacity, on full disks.
func TestStormOnALivedInFleet(t *testing.T) {
	o := storm.Default()
	o.Client, o.Share, o.Say = bench.Both, 0.7, func(line string) { t.Log(line) }
	w := &o.Workload
	w.Size, w.Tail, w.Keys, w.Preload, w.NewKeys = 300_000, 1, 1, 1, 0.001
	c := growFleet(t, local.Options{Servers: storm.Servers, Skew: storm.Skew}, *w)
	o.Fleet = c.fleet
	figures, err := storm.Run(t.Context(), c.Running, o)
	if figures != nil {
		t.Log(figures)
	}
	must(t, err)
	if figures.Moved != 5000 || figures.History.LongestRefusal.Length > singleFaultLimit {
		t.Fatalf("%d routes moved, and the longest refusal was %+v", figures.Moved, figures.History.LongestRefusal)
	}
}

// No other test runs beside these, since filling a fleet takes all the CPU that it can get.
func TestSoakAndFaultsOnALivedInFleet(t *testing.T) {
	t.Run("soak", func(t *testing.T) {
		// Each zone gets a server, since three quarters of four servers do not fit on three.
		onLivedInFleet(t, 100, func(start func(*testing.T, local.Options) *cluster) { soak(t, start, 3) })
	})
	for _, tr := range quickTrials() {
		t.Run(fmt.Sprintf("%s_%s_%s", tr.fault, tr.role, tr.moment.name), func(t *testing.T) {
			onLivedInFleet(t, loadBuckets, func(start func(*testing.T, local.Options) *cluster) { tr.run(t, start) })
		})
	}
}
