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
			one(show, "for !canShow(voters, noted) &&", "for !slices.ContainsFunc(voters, noted) &&")},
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

		{"revocation-takes-silence-for-consent", "check/sim", "TestARevocationNamesTheServersThatHaveNotConfirmedIt", unconfirmed,
			one("ops/admin/keys.go", "len(r.Unconfirmed) == 0", "len(r.Unconfirmed) < len(r.Confirmed)")},
		{"revocation-takes-any-answer", "check/sim", "TestAServerThatAnswersWithAnOldConfigHasNotConfirmedARevocation", unconfirmed,
			one("ops/admin/servers.go", "case reply.From.Config < v:", "case false:")},
		{"revocation-forgets-the-written-off", "check/sim", "TestNoChangeOfTheFleetConfirmsARevocationThatMostServersHaveMissed", unconfirmed,
			one("ops/admin/keys.go", "if s.WrittenOff {", "if false {")},
	}
}
