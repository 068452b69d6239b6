//go:build mutants

package sim_test

// bidMutants break the conditional write of two round trips.
func bidMutants() []scriptedMutant {
	const (
		sim   = "check/sim"
		trips = "TestASwapWithNoRivalTakesAsManyTripsAsASave"
		lost  = "TestALostBidRefusesNoCommitAndLeavesNoPromise"
	)
	return []scriptedMutant{
		{"v17-promise-apart", "check/sim", "TestASaveInLineTakesOneSync", "saves in the time",
			one("server/owner/line.go", "next == nil || !next.isWaiting()", "true")},
		{"v17-watch-the-stalled", "server/owner", "TestAStalledBidCostsNoSecondTurnBehindItsTwin", "sleeps on",
			one("server/owner/line.go", "last.heard+turn <= now", "false")},
		{"v17-lose-place-at-boundary", "check/sim", "TestALineOutlastsItsWindow", "lost their places",
			one("server/coord/line.go", "q.bid.Insists && announced", "q.bid.Insists && !announced")},
		{"v9-list-out-of-turn", "check/sim", "TestVersionsAreListedPastKeysThatKeepLosingSome", "keep changing",
			one("server/object/listversions.go", `busy.Name != ""`, "false")},
		{"keeper-wait-for-own-turn", "check/sim", "TestALongPutThatLosesItsPlaceWaitsForNoTurnOfItsOwn", "the PUT takes",
			one("server/coord/keeper.go", " && !k.inRound.Load()", "")},
		{"v4-hide-any-promise", "check/sim", "TestNoRemovalIsFinishedThatMayYetLose", "the versions are",
			one("server/owner/bid.go", "o.hasAccepted(q, &e.Record)", "true")},
		{"bid-granted-on-any-record", sim, trips, "a swap that fails",
			one("server/owner/bid.go", " && q.Bid.Expects(&e.Record)", "")},
		{"bid-won-by-one-promise", sim, "TestABidNeedsThePromisesOfAQuorum", "a commit follows",
			one("server/coord/round.go", ">= o.window.Quorum()", "> 0")},
		{"bid-below-an-announcement", "server/owner", "TestWhichBidsAreGranted", "an announcement",
			one("server/owner/bid.go", "!outbid(q, look.Proposed) && ", "")},
		{"bid-leaves-its-promise", sim, "TestABidThatOnlyAnOwnerBehindGrantsLeavesNoPromise", "left: true",
			one("server/coord/pass.go", "w.stray = q.ballot", "")},
		{"bid-on-a-busy-key", sim, "TestAKeyWithRivalsTakesNoBidsForAWhile", "round trips",
			one("server/owner/bid.go", " + shunFor", "")},
		{"repair-skips-its-turn", sim, lost, "the rival ends|the swap ends",
			one("server/owner/proposals.go", "e.Promise.Above(e.Record.Ballot); {", "false; {")},
	}
}
