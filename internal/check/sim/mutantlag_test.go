//go:build mutants

package sim_test

// lagMutants break what a standby's worker may claim (rules S5 and S8).
func lagMutants() []scriptedMutant {
	of := func(name, test, symptom, from, to string) scriptedMutant {
		return scriptedMutant{name, "ops/standby", test, symptom, one("ops/standby/progress.go", from, to)}
	}
	const (
		random   = "TestTheResolvedTimeNeverPassesAMissingWrite"
		listings = "TestListingsAndTeamsHoldTheResolvedTime"
		kept     = "TestKeptFilesPastTheBoundStayOwedUntilEverythingIsListed"
		drains   = "TestOnlyAPassSentAfterTheDemotionDrains"
		lies     = "resolved at"
	)
	return []scriptedMutant{
		of("s5-files-are-not-owed", random, lies, "earlier(until, f.Since)", "later(until, f.Since)"),
		of("s5-an-older-copy-pays-a-hint", random, lies, "case f.copying:", "case false:"),
		of("s5-listings-are-not-owed", listings, lies, "earlier(until, l.Since)", "later(until, l.Since)"),
		of("s5-a-listing-forgets-the-last", listings, lies, "begun != nil {", "begun != nil && false {"),
		of("s5-teams-do-not-count", listings, lies, "earlier(applied, s.teamsUntil)", "applied"),
		of("s5-unnamed-files-are-not-owed", kept, lies, "if p.Unnamed > 0 {", "if false {"),
		of("s5-an-accept-pays-at-once", kept, lies, "= p.appliedUntil(), 0", "= p.Passed, 0"),
		of("s5-claims-outlive-a-break", "TestABreakAtTheStandbyWithdrawsTheResolvedTime", lies,
			"if b.Standby != p.Breaks.Standby {", "if false {"),
		{"s5-saves-over-a-rollback", "ops/standby", "TestWhatARefusedSaveMeans", lies,
			one("ops/standby/partition.go", "found.Saves < p.stored:", "false:")},
		of("s8-an-earlier-pass-drains", drains, "after that pass",
			"applied.After(p.demotedBy)", "!applied.Before(p.demotedBy)"),
		of("s8-drained-with-files-owed", drains, "with a file owed", "applied.After(", "p.Passed.After("),
		of("s8-drained-without-teams", drains, "without the teams", "&& s.hasTeams &&", "&&"),
	}
}
