//go:build mutants

package sim_test

// auditMutants break rule D6.
func auditMutants() []scriptedMutant {
	const census, wrong = "server/blob/census.go", "verdict: "
	return []scriptedMutant{
		{"lost-without-a-second-read", "check/sim", "TestAFileThatIsReplacedUnderAReaderIsNotLost", wrong,
			one("server/object/lost.go", "s.unchanged(file); !same {", "s.unchanged(file); !same && false {")},
		{"lost-by-two-holders", "check/sim", "TestAFileIsNotLostWhileAHolderIsSilent", wrong,
			one(census, "len(c.Lacking) == len(g.Holders)", "len(c.Lacking) >= config.Quorum")},
		{"lost-under-an-incomplete-epoch", "check/sim", "TestAFileIsNotLostWhileAnEpochIsIncomplete", wrong, one(census, "g.IsComplete() && ", "")},
		{"lost-under-an-old-epoch", "server/blob/holder", "TestNoBlobIsLostUnderAnEpochThatIsNotTheLatest", wrong,
			one(census, "count.Nowhere && !count.outdated(cfg, extents[i])", "count.Nowhere && cfg != nil")},
	}
}
