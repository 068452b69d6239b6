package sim_test

import (
	"testing"

	"baton.example/baton/internal/check/sim"
)

const feedSeeds = 200

func TestFeed(t *testing.T) {
	runSeeds(t, sim.RunFeed, seedsOr(feedSeeds), sim.ExpectedOfFeed(), "TestTraceFeed")
}

func TestTraceFeed(t *testing.T) { trace(t, sim.RunFeed) }
