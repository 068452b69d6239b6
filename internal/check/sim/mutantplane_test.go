//go:build mutants

package sim_test

// planeMutants break the rules by which the control plane starts, shows a config and is reached.
func planeMutants() []scriptedMutant {
	const dir = "control/ledger"
	const show, witness = dir + "/show.go", dir + "/witness.go"
	const forked, shown = "a member leads at version", "it is shown"
	const unconfirmed = "have not confirmed, and the command says"
	return []scriptedMutant{
		{"config-shown-after-one-receipt", dir, "TestAVersionWaitsForHalfOfTheServers", shown,
			one(show, "for !electors.canShow(noted) &&", "for !slices.ContainsFunc(voters, noted) &&")},
		{"receipt-counts-for-another-server", dir, "TestAServerNotesNothingForAnotherWhoseAddressItHas", shown,
			one(show, "case !held.MayBeOf(t.name):", "case false:")},
		{"fenced-epoch-shows", dir, "TestAnEpochShowsNothingOnceTheNextIsAnnounced", shown,
			one(show, "case epoch(held.LastEpoch()) > s.epoch:", "case false:")},
		{"start-with-few-servers", dir, "TestRolledBackMembersWaitForTheServersWithTheNewerConfig", forked,
			one(witness, "case !most:", "case false:")},
		{"start-ignores-receipts", dir, "TestRolledBackMembersWaitForAVersionThatAServerHasNoted", forked,
			one(witness, "&& q.noted.Version > held:", "&& false:")},
		{"start-trusts-format-4", dir, "TestMostServersAreNotEnoughUntilAnUpgradeHasEnded", forked,
			one(witness, "case c.Format < quorumFormat &&", "case false &&")},

		{"nothing-passed-on", "proto/wire", "TestRequestsArePassedOnForAsLongAsTheControllerIsOutOfReach", "no controller",
			one("proto/wire/controlplane.go", "c.indirect.Store(true)", "")},
		{"passing-on-hides-doubt", "proto/wire", "TestARequestThatWasPassedOnInVainMayHaveTakenEffect", "no effect",
			one("proto/wire/controlplane.go", "Problem: WriteInDoubt}", "}")},

		{"ready-at-the-boot", "check/sim", "TestAServerIsReadyOnlyOnceEveryRouteServes", "is ready while route",
			one("server/ready.go", "left == 0 ||", "left >= 0 ||")},
		{"ready-awaits-the-dead", "check/sim", "TestAServerIsReadyOnlyOnceEveryRouteServes", "to be ready",
			one("server/ready.go", "return c.Pulls(consulted, sources)", "return len(sources) > 0")},

		{"interim-on-any-disk", "check/sim", "TestADiskThatWentBackAnswersNothingWithoutTheControlPlane", "(value|restart|history): ",
			one("server/interim.go", "s.Store.Continues(shown)", "shown.Run != 0")},
		{"interim-forgets-its-pull", "check/sim", "TestAnInterimOwnerServesWhatItsBootHadPulled", "stuck: ",
			one("server/owner/admit.go", " && v.PulledIn != o.Boot", "")},
		{"interim-forgets-proposals", "check/sim", "TestAnInterimOwnerCountsPastTheProposalsThatItHasForgotten", "value: ",
			one("server/owner/proposals.go", "return max(highest, o.Forgotten)", "return highest")},
		{"interim-drops-the-ceiling", "check/sim", "TestAnInterimOwnerCountsPastTheProposalsThatItHasForgotten", "value: ",
			one("server/interim.go", "s.noteCeiling(forgotten)", "s.noteCeiling(0)")},
		{"interim-after-last-words", "check/sim", "TestAProcessThatHasSaidItsLastHasNoInterimOwner", "(value|restart|durable): ",
			one("server/leave.go", "s.forbidInterim()", "")},

		{"revocation-takes-silence-for-consent", "check/sim", "TestARevocationNamesTheServersThatHaveNotConfirmedIt", unconfirmed,
			one("ops/admin/keys.go", "len(r.Unconfirmed) == 0", "len(r.Unconfirmed) < len(r.Confirmed)")},
		{"revocation-takes-any-answer", "check/sim", "TestAServerThatAnswersWithAnOldConfigHasNotConfirmedARevocation", unconfirmed,
			one("ops/admin/servers.go", "case reply.From.Config < v:", "case false:")},
		{"revocation-forgets-the-written-off", "check/sim", "TestNoChangeOfTheFleetConfirmsARevocationThatMostServersHaveMissed", unconfirmed,
			one("ops/admin/keys.go", "if s.WrittenOff {", "if false {")},
	}
}
