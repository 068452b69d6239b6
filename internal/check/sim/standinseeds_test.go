package sim_test

import (
	"testing"

	"baton.example/baton/internal/check/sim"
)

const standInSeeds = 80

func TestStandIns(t *testing.T) {
	runSeeds(t, sim.RunStandIns, seedsOr(standInSeeds), sim.ExpectedOfStandIns(), "TestTraceStandIns")
}

func TestTraceStandIns(t *testing.T) { trace(t, sim.RunStandIns) }
