package sim_test

import (
	"testing"

	"baton.example/baton/internal/check/sim"
)

const versionSeeds = 1500

func TestVersions(t *testing.T) {
	runSeeds(t, sim.RunVersions, seedsOr(versionSeeds), sim.ExpectedOfVersions(), "TestTraceVersions")
}

func TestTraceVersions(t *testing.T) { trace(t, sim.RunVersions) }
