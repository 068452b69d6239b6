//go:build mutants

package sim_test

// standInSeedMutants break the lending or the handing back.
func standInSeedMutants() []mutant {
	return []mutant{
		{"stand-in-never-comes", liveness, 200, one("control/core/presence.go", "p == Silent || p == Rested", "p == Rested")},
		{"stand-in-never-leaves", liveness, 200,
			one("control/routes/standin.go", "return d.presences()[id] != core.Present ||", "return true ||")},
	}
}

func standInMutants() []scriptedMutant {
	const staffing, presence, choice = "control/routes/standin.go", "control/core/presence.go", "control/place/standin.go"
	const waits, apart = "TestAnOrderWaitsForTheServerThatARedeployRestarts", "TestWhatADrainCrowdedMovesApartOnceTheZoneIsBack"
	return []scriptedMutant{
		{"move-passes-over-a-resting-server", "check/sim", waits, "crowded: route",
			one("control/place/placer.go", "tolerance{resting: true}", "tolerance{}")},
		{"drain-passes-over-a-resting-owner", "check/sim", waits, "crowded: route", one("control/routes/reshape.go", "p.CanWait = true", "")},
		{"drain-passes-over-a-resting-holder", "check/sim", waits, "crowded: group", one("control/groups/plans.go", "item.CanWait = true", "")},
		{"batch-stays-too-large", "check/sim", "TestABatchShrinksIfADrainLeavesTooFewBesideIt", "the redeploy took",
			one("control/redeploy/excuse.go", "r.set(batch[1:], config.Waiting)", "")},
		{"route-stays-crowded", "check/sim", apart, "crowded: ", one("control/routes/routes.go", ", d.separate}", "}")},
		{"wait-hides-a-crowded-route", "control", "TestCrowdedRoutesAreShownAndAwaitedUntilTheyMoveApart", "a wait is for",
			one("control/routes/status.go", " || unmended", "")},
		{"separating-undoes-an-order", "control", "TestSeparatingLeavesStandingWhatAnOrderDid", "the route is on",
			one("control/routes/separate.go", "return plan.Handovers[i]", "")},

		{"stand-in-counts-as-pulled", "check/sim", "TestAStandInPullsIfAnOwnerCannot", "value: ",
			one("control/routes/progress.go", "if count(t.pulled) >=", "if count(t.pulled)+len(r.StandIns()) >=")},
		{"stand-in-waits-for-its-pull", "check/sim", "TestAStandInThatHasNotPulledServesOldKeysWithOneOwner", "a get took",
			one("server/owner/admit.go", "a.counts && o.catchingUp(v)", "a.counts && (o.catchingUp(v) || window.Loan && v.pulled == 0)")},
		{"stand-in-answers-alone", "check/sim", "TestAStandInAloneAnswersNothing", "value: ", []edit{
			{"server/coord/query.go", "if config.Covered(windows, voters) {", "if o.window.Loan || config.Covered(windows, voters) {"},
			{"server/coord/query.go", "|| t.forgettable())", "|| t.forgettable() || w.Loan)"},
		}},
		{"stand-in-confirms-by-silence", "check/sim", "TestAStandInConfirmsOnlyWhatItHas", "(value|history): ",
			one("server/coord/query.go", "|| t.forgettable())", "|| t.forgettable() || w.Loan)")},
		{"stand-in-is-asked-first", "check/sim", "TestReadsOfOldKeysLeaveTheStandInAlone", "has asked the stand-in",
			one("server/peers/health.go", "c += 10 * lead", "c += 0")},
		{"stand-ins-both-sit-out", "check/sim", "TestTwoStandInsCopyTheRoute", "standing in took",
			one("server/handover/standin.go", "r.Keepers(&w) < w.Quorum()", "r.Keepers(&w) < 1")},
		{"stand-in-never-enlisted", "check/sim", "TestAStandInPullsIfAnOwnerCannot", "standing in took",
			one(staffing, "if i < 0 ||", "if true ||")},
		{"borrower-never-enlisted", "check/sim", "TestABorrowerPullsIfAnOwnerCannot", "stuck: ",
			one(staffing, "|| !last.Loan {", "|| !last.Loan || !r.IsLent() {")},
		{"stand-in-pulls-in-a-storm", "check/sim", "TestAStandInCopiesNothingThoughItsWindowIsSlowToSettle", "untidy: ",
			one("server/handover/standin.go", "if !open.Loan ||", "if !open.Loan || r.Settled < open.Num ||")},
		{"stand-in-leaves-too-soon", "check/sim", "TestARouteIsHandedBackOnlyOnceItsOwnerHasCaughtUp", "before it has caught up",
			one(staffing, "\treturn copying\n", "return copying && false\n")},
		{"stand-in-for-a-server-that-serves", "check/sim", "TestNobodyStandsInForAServerThatOnlyTheControllerCannotHear", "was lent out",
			one(presence, " t.Heartbeats.overheardAt(s.ID),", "")},
		{"no-stand-in-for-an-unreached-server", "check/sim", "TestAServerThatItsPeersDoNotReachGetsAStandIn", "standing in took",
			one("control/core/unreached.go", "credible >= leastAccusers", "credible >= 100*leastAccusers")},

		{"stand-in-by-a-deaf-controller", "control", "TestAControllerThatHearsTooFewServersLendsNothing", "loans: got",
			one(presence, "isUp) <= 0", "isUp) < 0")},
		{"stand-in-for-every-flap", "control", "TestAFlappingServerSoonCausesNoWindows", "flaps have made",
			one(presence, "2*f.holdDown", "f.holdDown")},
		{"stand-in-without-a-quorum", "control", "TestARouteWithNoQuorumGetsNoStandIn", "windows: got",
			one(staffing, " || !canServe(d.Config, r, d.isUp)", "")},
		{"stand-in-stays-in-the-wrong-zone", "control", "TestAZonesStandInsShareAZoneOnlyWhileTheyMust", "crowded routes",
			one(choice, "least.clashes <= r.Clashes(v.Home)", "true")},
		{"stand-in-takes-a-whole-zone", "control", "TestAZonesStandInsShareAZoneOnlyWhileTheyMust", "only server borrows",
			one(choice, "r.Borrowed[id] >= r.Limit", "false")},
		{"stand-in-stays-after-a-restart", "control", "TestAStandInThatFailsOrRestartsIsReplacedByAnother", "requests consult",
			one(staffing, " && !BootedSince(d.Config, holder, r.Last())", "")},
		{"stand-in-passed-over", "control", "TestStandInsBecomeOwnersAtReplaceAfter", "as they were in the loans",
			one("control/routes/replace.go", "if id == r.Last().Owners[slot] &&", "if false &&")},
		{"stand-ins-all-copy-at-once", "control", "TestStandInsBecomeOwnersAtReplaceAfter", "loans before replace-after",
			one("control/routes/review.go", "return !d.isUp(id) && !d.Resting(id)", "return false")},
		{"stand-in-dropped-by-a-move", "control", "TestMovesAndLoansGoAheadBesideStandIns", "requests consult s1",
			one("control/routes/review.go", "d.staff(r, p.Owners)", "p.Owners")},
		{"stand-in-leaves-a-redeploy-waiting", "control", "TestARedeployDoesNotWaitOutReplaceAfterForAServerThatIsDown", "which is down",
			one("control/core/departures.go", "min(patience, RedeployPatience)", "patience")},
		{"stand-in-hides-a-bad-release", "control", "TestARedeployStopsForAServerThatDiesAfterItsRestart", "want an error",
			one("control/core/departures.go", " || t.Stage == config.Restarted", "")},
	}
}
