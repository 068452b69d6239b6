//go:build mutants

package sim_test

// passOverMutants break the rule by which a pull does without a record whose source has no body for it.
func passOverMutants() []scriptedMutant {
	const dir, rule = "check/sim", "server/handover/passover.go"
	return []scriptedMutant{
		{"pull-passes-over-nothing", dir, "TestALoneDamagedWriteHoldsUpNoOwnersThatRestart", "the route refuses",
			one(rule, "a.state == pulling &&", "a.state == ended &&")},
		{"pull-passes-over-before-the-others", dir, "TestAPullFindsWhatALoneDamagedWriteHasReplaced", "settled without",
			one(rule, "if !read ||", "if !read && false ||")},
		{"pull-passes-over-beside-a-lost-disk", dir, "TestAPullPassesOverNothingThatALostDiskMayHaveHad", "older value",
			one(rule, " || !w.Counts(id, s.Lost)", "")},
		{"cursor-passes-over-with-the-pull", dir, "TestOwnersAgreeOnARecordThatTheirPullsPassedOver", "disagree",
			one("server/handover/collect.go", "p.links[i].passedOver = true", "")},
	}
}
