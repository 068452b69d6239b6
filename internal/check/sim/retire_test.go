package sim_test

import (
	"testing"

	"baton.example/baton/internal/check/sim"
)

const retiringSeeds = 10

func TestRetiring(t *testing.T) {
	runSeeds(t, sim.RunRetiring, seedsOr(retiringSeeds), sim.ExpectedOfRetiring(), "TestTraceRetiring")
}

func TestTraceRetiring(t *testing.T) { trace(t, sim.RunRetiring) }
