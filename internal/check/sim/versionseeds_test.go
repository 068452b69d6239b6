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

const riderSeeds = 600

func TestRiders(t *testing.T) {
	runSeeds(t, sim.RunRiders, seedsOr(riderSeeds), sim.ExpectedOfRiders(), "TestTraceRiders")
}

func TestTraceRiders(t *testing.T) { trace(t, sim.RunRiders) }

const bulkDeleteSeeds = 500

func TestBulkDeletes(t *testing.T) {
	runSeeds(t, sim.RunBulkDeletes, seedsOr(bulkDeleteSeeds), sim.ExpectedOfBulkDeletes(), "TestTraceBulkDeletes")
}

func TestTraceBulkDeletes(t *testing.T) { trace(t, sim.RunBulkDeletes) }

const lockSeeds = 300

func TestLocks(t *testing.T) {
	runSeeds(t, sim.RunLocks, seedsOr(lockSeeds), sim.ExpectedOfLocks(), "TestTraceLocks")
}

func TestTraceLocks(t *testing.T) { trace(t, sim.RunLocks) }
