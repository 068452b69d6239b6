package sim_test

import (
	"testing"

	"baton.example/baton/internal/check/sim"
)

func TestErasing(t *testing.T) {
	runSeeds(t, sim.RunErasing, seedsOr(60), sim.ExpectedOfErasing(), "TestTraceErasing")
}

func TestTraceErasing(t *testing.T) { trace(t, sim.RunErasing) }
