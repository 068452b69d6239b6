package sim_test

import (
	"testing"

	"baton.example/baton/internal/check/sim"
)

func TestFullDisks(t *testing.T) {
	runSeeds(t, sim.RunFull, flags.seeds/4, sim.ExpectedOfFull(), "TestTraceFull")
}

func TestTraceFull(t *testing.T) { trace(t, sim.RunFull) }
