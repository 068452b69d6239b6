package sim_test

import (
	"testing"

	"baton.example/baton/internal/check/sim"
)

const standbySeeds = 100

func TestStandby(t *testing.T) {
	runSeeds(t, sim.RunStandby, seedsOr(standbySeeds), sim.ExpectedOfStandby(), "TestTraceStandby")
}

func TestTraceStandby(t *testing.T) { trace(t, sim.RunStandby) }
