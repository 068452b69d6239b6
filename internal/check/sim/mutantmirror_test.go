//go:build mutants

package sim_test

// mirrorMutants break the rules by which a move is exact, and undoes nothing.
func mirrorMutants() []scriptedMutant {
	const (
		pkg                    = "ops/mirror"
		job, move, plan        = pkg + "/job.go", pkg + "/move.go", pkg + "/plan.go"
		rights, proof, listing = pkg + "/rights.go", pkg + "/proof.go", "ops/remote/list.go"
		cutShort               = "TestAListingThatIsCutShortFailsTheRunAndDeletesNothing"
		cutover, raced         = "TestARunAfterTheCutoverUndoesNothing", "TestASaveThatRacesTheMirrorsWriteStays"
		damaged, differ        = "TestADamagedDownloadIsReadAgain", "the two stores differ"
		succeeds               = `got "[^"]*deleted", want`
	)
	return []scriptedMutant{
		{"mirror-takes-half-a-listing", pkg, cutShort, "1 deleted, not c",
			one(job, "return j.unlessDeleted(ctx, err)", "continue")},
		{"mirror-passes-over-a-hidden-key", pkg, cutShort, succeeds,
			one(move, "return uncounted, errHiddenOriginal", "return uncounted, nil")},
		{"mirror-takes-404-for-a-delete", pkg, "TestAListedKeyWithNoFileFailsTheRunUnlessItHasJustBeenDeleted", succeeds,
			one(job, "j.anyVanished.Store(true)", "")},
		{"mirror-takes-keys-as-spelt", pkg, "TestKeysArriveFromAStoreThatDoesNotSayThatItEncodesThem", "not c%2Bd",
			one(listing, "&& page.mayBeEncoded()", "&& false")},

		{"mirror-skips-the-etag", pkg, damaged, differ, one(proof, "return errDamaged", "return nil")},
		{"mirror-trusts-one-reading", pkg, damaged, differ, one(proof, "return errUnsteady", "return nil")},
		{"mirror-excuses-aes256", pkg, "TestAFileThatNeverMatchesItsETagIsNamedUnlessETagsAreOpaque", succeeds,
			one(proof, `"aws:kms"`, `"AES256"`)},

		{"mirror-owns-every-file", pkg, "TestANewStateOwnsNothing", `got "1 copied`,
			one(rights, "return errForeign", "return nil")},
		{"mirror-owns-by-etag", pkg, cutover, `got "1 copied, 1 unchanged, 0 deleted`,
			one(rights, "e.Copy == stampOf(present)", "e.Copy.Look == present.Look")},
		{"mirror-revives-a-file", pkg, cutover, `got "1 copied`, one(rights, "return errDeletedThere", "return nil")},
		{"mirror-revives-a-bucket", pkg, cutover, "not untouched",
			one(plan, "known.Met && !j.Restore && !j.AcceptLoss", "false")},
		{"mirror-deletes-after-the-cutover", pkg, "TestARunAfterTheCutoverDeletesNothing", "the run gives",
			one(move, "if j.inUse {", "if false {")},
		{"mirror-revives-with-a-new-state", pkg, "TestANewStateRevivesNothingUnlessThatIsAccepted", `got "1 copied`,
			one(move, "j.mayRevive && !present.Exists()", "false")},
		{"mirror-commits-by-etag", pkg, raced, `got "1 copied, 0 unchanged, 1 deleted`,
			one(rights, "present.ETag, stampOf(present).Version", `present.ETag, ""`)},
		{"mirror-forgets-what-it-sends", pkg, "TestTheMirrorKnowsItsWritesThatItCouldNotReadBack", differ,
			one(rights, "|| isMade", "|| isMade && false")},
		{"mirror-owns-what-it-meant-to-send", pkg, "TestAnAppsSaveOfWhatTheMirrorMeantToSendStays", "1 deleted",
			one(rights, `e.Made != "" && e.Made == stampOf(present).Version && `, "")},
		{"mirror-repeats-a-wipe", pkg, "TestOutOfBatonTheMirrorOnlyAdds", succeeds,
			one(rights, "case r.fromBaton:", "case false:")},
		{"mirror-empties-another-sources-bucket", pkg, "TestABucketGoesOnlyOnceItsOwnSourceHasDeletedIt", "1 deleted",
			[]edit{{plan, " && known.Source == m.Source", ""}, {"ops/mirror/state.go", "entry.Source != e.source", "false"}}},
		{"mirror-owns-another-sources-copy", pkg, "TestOneSourceDeletesNoCopyOfAnothersFile", "1 deleted",
			one("ops/mirror/state.go", "entry.Source != e.source", "false")},
	}
}
