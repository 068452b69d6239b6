package sim_test

import (
	"testing"

	"baton.example/baton/internal/check/sim"
)

func TestQuotas(t *testing.T) {
	runSeeds(t, sim.RunQuotas, seedsOr(150), sim.ExpectedOfQuotas(), "TestTraceQuotas")
}

func TestTraceQuotas(t *testing.T) { trace(t, sim.RunQuotas) }

func TestVersionedQuotas(t *testing.T) {
	runSeeds(t, sim.RunVersionedQuotas, seedsOr(50), sim.ExpectedOfVersionedQuotas(), "TestTraceVersionedQuotas")
}

func TestTraceVersionedQuotas(t *testing.T) { trace(t, sim.RunVersionedQuotas) }
