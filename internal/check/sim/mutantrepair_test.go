//go:build mutants

package sim_test

// repairMutants break the rules by which records are copied in runs, and by which repair passes over quiet routes.
func repairMutants() []scriptedMutant {
	const ping, scan = "server/handover/ping.go", "server/owner/scan.go"
	const runs, outlasts = "TestSortedRunsMergeAsSingleEntriesDo", "TestAnOwnerThatOutlastsTheLogIsShownOnlyWhatItMissed"
	return []scriptedMutant{
		{"ping-passes-a-change", "check/sim", "TestRepairFollowsTheChanges", "has not been repaired",
			one(ping, "bucket); !changed {", "bucket); changed || true {")},
		{"ping-passes-a-gap", "server/handover", "TestHowFarAPingTakesALink", "from before the list",
			one(ping, " && reached.Seq >= n.since.Seq", "")},
		{"ping-lists-some-buckets", "server/owner", "TestNoListOfTouchedBucketsIsPartial", "more changes than",
			one(scan, "if !all {", "if !all && false {")},
		{"any-cursor-passes", "server/owner", "TestACursorPassesOverOnlyAStretchThatBeginsAtIt", "has gone from",
			one("server/owner/merge.go", " && h.cursor(source) == (wire.Cursor{Log: from})", "")},
		{"shared-read-starts-late", "server/owner", "TestTheRoutesOfABucketShareOneReadAndEachSeesItsKeysOnce",
			"shown 0 times", one(scan, "from = min(from, rest(i))", "from = max(from, rest(i))")},
		{"copy-holds-up-repair", "check/sim", "TestALargeMoveHoldsUpNoOtherRoute", "has waited for the whole copy",
			one("server/handover/page.go", "if a.state != ended && !p.source.isCopier &&", "if false &&")},
		{"trimmed-read-starts-at-the-trim", "check/sim", outlasts, "has not caught up",
			one(scan, "After: c.Log.Seq}", "After: trimmed}")},
		{"trimmed-read-forgets-its-start", "server/owner", "TestAReadOfWhatWasMissedOutlastsTheLogAgain", "was not shown",
			one(scan, "After: c.After}", "After: c.Log.Seq}")},
		{"trimmed-read-trusts-another-log", "server/owner", "TestACursorIsVoidOnceARolledBackLogHasGrownPastIt", "the scan showed",
			one(scan, "case !continues || ", "case ")},
		{"deleted-run-spans-a-row", "store/records", "TestARangeDeleteTakesNoRowBetweenItsOwn", "has version|the log's",
			one("store/records/rangedeletes.go", "} else {\n\t\t\tendRun()\n", "} else {\n")},
		{"written-row-stays-absent", "store/records", runs, "has version|the log's",
			one("store/records/entries.go", "delete(t.absent, k)", "")},
	}
}
