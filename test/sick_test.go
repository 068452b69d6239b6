//go:build faults || browser

package test

import (
	"path/filepath"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
)

// stormWithSickServer runs a small storm whose plain clients use every server, and never time out.
// The fault outlasts singleFaultLimit, so with no balancer a call that waits for the victim fails the test.
func stormWithSickServer(t *testing.T, fault storm.Fault, balancer string) {
	share(t)
	program := filepath.Join(t.TempDir(), "baton")
	must(t, build(program, "-tags", "inject"))
	c := startCluster(t, local.Options{Servers: 6, Skew: storm.Skew, Adjust: func(p *local.Process) { p.Command[0] = program }})
	o := storm.Default()
	o.Fault, o.Balancer, o.Rate, o.Say = fault, balancer, 250, func(line string) { t.Log(line) }
	o.Workload.Buckets, o.Workload.Size, o.Workload.Tail, o.Workload.Tricklers = 100, 30_000, 1, 0
	figures, err := storm.Run(t.Context(), c.Running, o)
	if figures != nil {
		t.Log(figures)
	}
	must(t, err)
	limit := singleFaultLimit
	if balancer != "" {
		limit += o.Outage // it breaks off no request, so those that the server had wait for it
	}
	if longest := time.Duration(figures.Span.Max * float64(time.Millisecond)); longest > limit {
		t.Errorf("a call waited %v", longest)
	}
}

func TestAHungDiskHoldsUpNoClientOfItsServer(t *testing.T) { stormWithSickServer(t, storm.Hang, "") }
