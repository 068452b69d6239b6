//go:build mutants

package sim_test

// auditMutants break rule D6.
func auditMutants() []scriptedMutant {
	const census, wrong = "server/blob/census.go", "verdict: "
	return []scriptedMutant{
		{"lost-without-a-second-read", "check/sim", "TestAFileThatIsReplacedUnderAReaderIsNotLost", wrong,
			one("server/object/lost.go", "l.Unchanged(file); !same {", "l.Unchanged(file); !same && false {")},
		{"lost-by-two-holders", "check/sim", "TestAFileIsNotLostWhileAHolderIsSilent", wrong,
			one(census, "!count.unsure &&", "len(count.lacking) >= config.Quorum &&")},
		{"lost-under-an-incomplete-epoch", "check/sim", "TestAFileIsNotLostWhileAFormerHolderIsSilent", wrong, one(census, "cfg.Group(extents[i].Blob.ID.Group()).IsComplete() && ", "")},
		{"lost-under-an-old-epoch", "server/blob/holder", "TestNoBlobIsLostUnderAnEpochThatIsNotTheLatest", wrong,
			one(census, "count.Nowhere && !count.outdated(cfg, extents[i])", "count.Nowhere && cfg != nil")},
		{"lost-while-being-coded", "server/blob", "TestABlobThatIsCodedDuringACensusIsNotLost", wrong, []edit{
			{census, "counts, copyOf)", "counts, func(n *Count, s config.Slots) record.PieceKinds { return copyOf(n, s) | shardsOf(n, s) })"},
			{census, "	newest = max(newest, c.askFor(cfg, extents, counts, shardsOf))\n", ""},
		}},
		{"lost-with-k-shards", "server/blob", "TestACodedBlobIsNowhereOnlyBelowKShardsWithEveryHolderHeard", wrong,
			one(census, "c.Shards.Count() >= c.code.K", "c.Shards.Count() > c.code.K")},
	}
}
