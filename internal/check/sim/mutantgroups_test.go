//go:build mutants

package sim_test

import "slices"

// groupMutants break the controller's part of rule B7.
func groupMutants() []scriptedMutant {
	return []scriptedMutant{
		{"complete-not-latest", "control", "TestFinishingAnEarlierEpochCompletesNothing", "wait for the latest epoch",
			one("control/epochs.go", "g.on(id).Finished == g.Epoch", "g.on(id).Finished > g.Complete")},
		{"complete-without-one", "control", "TestAnEpochCompletesOnlyWhenEveryHolderHasFinished", "wait for the last holder",
			one("control/epochs.go", "g.countFinished() == len(g.Holders)", "g.countFinished() >= len(g.Holders)-1")},
		{"give-up-two", "control", "TestAGroupGivesUpOnOneMemberAtMost", "two members are given up|wait for one of the two",
			one("control/slots.go", "case len(g.GivenUp) == 0:", "case true:")},
		{"give-up-beside-a-lost-disk", "control", "TestAGroupThatHasLostADiskGivesUpOnNobodyUnasked", "still wait for s1",
			one("control/slots.go", " || len(g.wipedBut(unheard[0])) > 0", "")},
		{"given-up-for-ever", "control", "TestAServerThatIsGivenASlotAgainIsNoLongerGivenUp", "two members are given up|a holder is given up", slices.Concat(
			one("proto/config/group.go", "without(g.GivenUp, m.To)", "g.GivenUp"),
			one("proto/config/group.go", `require(slices.Contains(g.Former, id), "only a former holder is given up")`, "nil"))},
		{"destroy-early", "control", "TestADrainReturnsOnlyOnceItsServerIsNoMember", "may be destroyed",
			one("control/groupstatus.go", "g.HasMember(plan.Server)", "g.HasHolder(plan.Server)")},
	}
}
