//go:build faults || browser

package test

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
)

// stormWithSickServer runs a small storm whose plain clients use every server, and never time out.
// The fault outlasts singleFaultLimit, so a call that waits for the victim passes that limit.
func stormWithSickServer(t *testing.T, o storm.Options) *storm.Figures {
	share(t)
	program := variant(t, "-tags", "inject")
	c := startCluster(t, local.Options{Servers: 6, Skew: storm.Skew, Adjust: func(p *local.Process) { p.Command[0] = program }})
	o.Say = func(line string) { t.Log(line) }
	figures, err := storm.Run(t.Context(), c.Running, o)
	if figures != nil {
		t.Log(figures)
	}
	must(t, err)
	return figures
}

func smallStorm(fault storm.Fault, balancer string) storm.Options {
	o := storm.Default()
	o.Fault, o.Balancer, o.Rate = fault, balancer, 250
	o.Workload.Buckets, o.Workload.Size, o.Workload.Tail, o.Workload.Tricklers = 100, 30_000, 1, 0
	return o
}

// waitedOver says whether any of some calls passed a limit.
func waitedOver(limit time.Duration, kind string, waits bench.Waits) error {
	if longest := time.Duration(waits.Max * float64(time.Millisecond)); longest > limit {
		return fmt.Errorf("a %s waited %v", kind, longest)
	}
	return nil
}

func TestAHungDiskHoldsUpNoClientOfItsServer(t *testing.T) {
	must(t, waitedOver(singleFaultLimit, "call", stormWithSickServer(t, smallStorm(storm.Hang, "")).Span))
}
