//go:build mutants

package sim_test

// backupMutants break the rules of docs/internals/vault.md.
func backupMutants() []scriptedMutant {
	of := func(name, test, symptom, file, from, to string) scriptedMutant {
		return scriptedMutant{"vault-" + name, "ops/backup", test, symptom, one("ops/backup/"+file, from, to)}
	}
	const (
		besidePrune = "TestARunAndAPruneAtEveryStep"
		abandoning  = "TestARunAndItsAbandoningAtEveryStep"
		twins       = "TestASlowTwinOfARunAndAPruneAtEveryStep"
		unreadable  = "TestWhatCannotBeReadIsNamedAndKeepsItsEarlierEntry"
	)
	return []scriptedMutant{
		of("restores-over-another-snapshot", "TestARestoreTakesNoFileOfAnotherSnapshotForAUsers", "the files of the snapshot ruined",
			"fill.go", "ofThisBucket := !f.foreign &&", "ofThisBucket :="),
		of("base-unchecked", besidePrune, "lost: ", "plan.go", "err != nil || !baseClosed {", "baseClosed || true {"),
		of("runs-surveyed-before-closing", "TestARunThatBeginsInsideAPruneAndOutlastsIt", "lost: ",
			"prune.go", "return s.pins(h.Name)", "return mark == closedFolder && s.pins(h.Name)"),
		of("base-unpinned", "TestAnUnfinishedRunKeepsItsBaseHoweverOld", "kept: ", "survey.go",
			"return p.Base == snapshot", "return false"),
		of("abandoned-run-finishes", abandoning, "lost: ", "finish.go",
			"else if abandoned {", "else if abandoned && false {"),
		of("ended-run-abandoned", abandoning, "lost: ", "prune.go", "case len(h.MissingShards) > 0:", "case true:"),
		of("late-head", twins, "lost: ", "finish.go", "first != nil || err != nil {", "err != nil {"),
		of("only-heads-are-roots", twins, "lost: ", "sweep.go", "inHead[name] = false", ""),
		of("survey-unconfirmed", "TestAPruneThatOthersOvertake", "lost: ", "survey.go",
			"err == nil && !slices.Equal(", "false && !slices.Equal("),
		of("keep-counted-from-now", "TestWhichSnapshotsHaveExpired", "has stopped", "retention.go",
			"{now, newest.Ended}", "{now, newest.Ended.AddDate(1, 0, 0)}"),
		of("break-ignored", "TestPruneStopsAtABreak", "got the error <nil>", "prune.go",
			"later != nil && !p.AcceptLoss", "later != nil && false"),
		of("unripe-entry-reused", "TestAChangeOfHeadersWithinAFilesSecondIsCopiedByTheNextRun", "copied: ", "walk.go",
			" && !e.Unripe", ""),
		of("unreadable-file-dropped", unreadable, "the snapshot: ", "versions.go", "h.failed = true", "h.earlier = nil"),
		of("unlisted-files-dropped", unreadable, "the snapshot: ", "walk.go",
			"\t\t\treturn w.keepBetween(ctx, last, \"\")", "return nil"),
		of("large-file-unchecked", unreadable, "the failures: ", "copy.go", "tagger.ETag() != e.ETag", "false"),
		of("first-shard-ends-the-restore", "TestShardsShareUnequalBucketsEvenlyInAnyOrder", "refuses deletes",
			"fill.go", "if !f.lacking.Load() {", "if alone && !f.lacking.Load() {"),
		of("streamed-chunk-unchecked", "TestABucketRefusesDeletesWhileADamagedFileIsOut", "got the error", "stored.go",
			"!= o.SHA256 {", `== "" {`),
		of("audit-revives", "TestARestoreByAnAuditWritesOnlyWhatIsStillLost", "the files: ", "only.go",
			"case f.Only.Audited && !lost.Exists():", "case false:"),
	}
}
