//go:build mutants

package sim_test

import "slices"

// groupMutants break the controller's part of rules B7 and D2 to D5.
func groupMutants() []scriptedMutant {
	const lateBlob, lostBlob = "TestAGroupThatGetsABlobAsItIsSealedIsKept", "(synced|bytes): "
	return []scriptedMutant{
		{"complete-not-latest", "control", "TestFinishingAnEarlierEpochCompletesNothing", "wait for the latest epoch",
			one("control/groups/epochs.go", "g.On(id).Finished == g.Epoch", "g.On(id).Finished > g.Complete")},
		{"complete-without-one", "control", "TestAnEpochCompletesOnlyWhenEveryHolderHasFinished", "wait for the last holder",
			one("control/groups/epochs.go", "g.countFinished() == len(g.Holders)", "g.countFinished() >= len(g.Holders)-1")},
		{"give-up-two", "control", "TestAGroupGivesUpOnOneMemberAtMost", "two members are given up|wait for one of the two",
			one("control/groups/slots.go", " || slices.Contains(g.GivenUp, id) || g.isWiped(id)", " || g.isWiped(id)")},
		{"give-up-beside-a-lost-disk", "control", "TestAGroupThatHasLostADiskGivesUpOnNobodyUnasked", "given up beside a lost disk",
			one("control/groups/slots.go", " || g.isWiped(id)", "")},
		{"given-up-for-ever", "proto/config", "TestAGroupKeepsItsFormerHoldersUntilItsLatestEpochCompletes", `Holders:\[4 1 3\].*GivenUp:\[1\]`, slices.Concat(
			one("proto/config/group.go", "without(g.GivenUp, m.To)", "g.GivenUp"),
			one("proto/config/group.go", `require(slices.Contains(g.Former, id), "only a former holder is given up")`, "nil"))},
		{"complete-on-two-lost-disks", "control", "TestAGroupWithTwoLostDisksWaitsForOneOfThem", "wait with two faults",
			one("control/groups/epochs.go", " && !g.isBlocked()", "")},
		{"given-up-is-no-fault", "control", "TestAGivenUpMemberBesideALostDiskIsWaitedForAndComparedWith", "wait with two faults",
			one("proto/config/group.go", "!slices.Contains(g.GivenUp, id) && ", "")},
		{"recall-without-an-epoch", "control", "TestAGivenUpMemberBesideALostDiskIsWaitedForAndComparedWith", "yet to compare with s1",
			one("proto/config/group.go", "g.Epoch, g.GivenUp = Epoch(e.Version), without(", "g.GivenUp = without(")},
		{"heal-without-an-epoch", "control", "TestAGroupWithTwoLostDisksWaitsForOneOfThem", "without comparing with the disk",
			one("proto/config/group.go", "g.Epoch, g.Wiped = Epoch(e.Version), without(", "g.Wiped = without(")},
		{"healed-by-an-earlier-boot", "control", "TestAServersWordThatItHasHealedEndsWithItsBoot", "faults once s1 has lost",
			one("control/groups/faults.go", " && r.boot == d.Config.Server(id).Boot", "")},
		{"salvage-waives-later-faults", "control", "TestSalvageReleasesAGroupWhoseServersAreAllUp", "after a third fault",
			one("proto/config/group.go", "append(without(g.Wiped, m.Server), m.Server), false", "append(without(g.Wiped, m.Server), m.Server), g.Waived")},
		{"lost-disks-look-empty", "control/groups", "TestAGroupThatHasLostItsDisksIsNotTakenForEmpty", "taken for empty",
			one("control/groups/holdings.go", "len(g.wipedBut(0)) == 0 && ", "")},
		{"destroy-early", "control", "TestADrainReturnsOnlyOnceItsServerIsNoMember", "may be destroyed", []edit{
			{"control/groups/status.go", "g.SlotsHeld(plan.Server)", "g.SlotsOf(plan.Server)"},
			{"control/core/leaver.go", " && !t.Config.IsMember(s.ID)", ""},
		}},

		{"give-up-two-holders-of-copies", "control", "TestTwoDeadHoldersOfCopiesAreNotGivenUpUnasked", "groups that still wait",
			one("proto/config/wide.go", "return (slots&CopySlots).Count() <= 1 && slots.Count() <= g.Code.M", "return slots.Count() <= g.Code.M")},
		{"complete-on-too-few-shards", "control", "TestAWideGroupNeverCompletesOnMoreLostShardsThanItCanSpare", "wait with too many faults",
			one("proto/config/wide.go", "slots.Count() <= g.Code.M", "slots.Count() <= g.Code.M+1")},
		{"faults-by-present-slots", "proto/config", "TestAWideGroupSurvivesOneSlotForCopiesAndMSlotsInAll", "would do without",
			one("proto/config/wide.go", "slots |= g.SlotsHeld(id)", "slots |= g.SlotsOf(id)")},
		{"past-slots-forgotten", "proto/config", "TestAWideGroupRemembersWhoHeldWhichSlot", "past slots are forgotten",
			one("proto/config/wide.go", "if past.Server == id {", "if past.Server == id && slots == 0 {")},
		{"batch-takes-the-last-spare", "control", "TestARedeployLeavesASpareShardAndRebuildsNothing", "take the last spare",
			one("proto/config/wide.go", "(slots | slotsOf(id)).Count() > g.Code.M", "slots.Count() > g.Code.M")},
		{"one-server-takes-the-last-spare", "control", "TestARedeployWaitsRatherThanTakeTheLastSpareShard", "with two shards",
			one("control/redeploy/excuse.go", "g.ShardBytes > 0 &&", "false &&")},
		{"shards-crowd-a-zone", "control", "TestACodedClusterDrainsToThreeServersAndGrowsAgain", "more shards than rows",
			one("control/place/stripe.go", "r.overflow = max(inZone-len(p.stripe), 0)", "r.overflow = 0 * inZone")},
		{"rebalance-doubles-slots", "control", "TestAGrownClusterPutsNewBlobsInGroupsWithItsNewCode", "too much is in one place",
			one("control/place/shift.go", " && s.keepsShardsApart(p, from, to)", "")},

		{"seal-begins-no-epoch", "check/sim", lateBlob, lostBlob,
			one("proto/config/seal.go", "g.Epoch, g.Closed, g.Sealed = Epoch(e.Version), true, true", "g.Closed, g.Sealed = true, true")},
		{"delete-beside-a-late-blob", "check/sim", lateBlob, lostBlob,
			one("control/groups/delete.go", "d.movesForFree(g) && g.isEmpty()", "(g.Sealed || d.movesForFree(g) && g.isEmpty())")},
		{"delete-on-an-old-report", "control", "TestAReportFromBeforeTheSealDeletesNoGroup", "kept for a late blob",
			one("control/groups/delete.go", " && g.countFinished() == len(g.Holders)", "")},
		{"sealed-group-takes-copies", "server/blob/holder", "TestASealedGroupTakesNoCopyAndADeletedOneLeavesNoPiece", "acknowledged a copy",
			one("server/blob/holder/answer.go", "if g.Sealed {", "if false {")},
	}
}
