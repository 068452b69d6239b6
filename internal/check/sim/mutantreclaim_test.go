//go:build mutants

package sim_test

import "slices"

// reclaimMutants break rules B4 and B5. Most have the name of a switch in the model of those rules.
func reclaimMutants() []scriptedMutant {
	const verdict, release, sweep, inspect = "server/reclaim/verdict.go", "server/reclaim/release.go", "server/reclaim/sweep.go", "server/reclaim/inspect.go"
	const lost, left, cut = "bytes: ", "untidy: |it keeps blob", "the download was cut"
	const returns, piecesLeft = "TestDeadBlobsOnADiskThatReturnsAreSweptAtOnce", "pieces of 20 files"
	script := func(name, test, says string, edits ...[]edit) scriptedMutant {
		return scriptedMutant{name, "check/sim", test, says, slices.Concat(edits...)}
	}
	return []scriptedMutant{
		script("sweep-ignores-promise", "TestTheSweepWaitsForARoundThatHasItsPromise", lost,
			one(verdict, "case differs, promisedAbove(shown.Ballot, answers):", "case differs:")),
		script("sweep-ignores-fence", "TestTheSweepObeysTheFence", lost,
			one(verdict, "route.Current(now, 0) == floor", "now != 0"),
			one("server/owner/admit.go", "case u.Window < v.fence():", "case u.Window < v.fence() && u.Config < v.config.Version:")),
		script("sweep-counts-restarted", "TestTheSweepDoesNotCountARestartedOwner", lost,
			one(verdict, "	answers = counted([]config.Window{*floor}, answers)\n", "")),
		script("release-keeps-own-stray", "TestAServerDropsItsStrayCopyOfABlobThatItHasProvenDead", left,
			one(release, "r.dropStrays(condemned)", "r.dropStrays(nil)")),
		script("sweep-no-mark", "TestTheSweepsMarkRefusesALateWriteBack", lost, one("server/owner/inspect.go", "if sweep && h.Mark", "if false && h.Mark")),
		script("sweep-two-owners", "TestTheSweepHearsAllThreeOwners", lost, one(verdict, "len(answers) < len(floor.Owners)", "len(answers) < config.Quorum")),
		script("sweep-unequal", "TestTheSweepNeedsTheOwnersToAgree", lost,
			one(verdict, "return a.Ballot != shown.Ballot", "return a.Names != shown.Names")),
		script("sweep-trusts-one-owner", "TestTheSweepTakesNoBlobForALoneRecord", lost, one(verdict, "case differs, ", "case differs && false, ")),
		script("sweep-closed-late", "TestTheSweepGoesByTheErasThatItsFloorKnew", lost,
			one(inspect, "sweepMayAsk(route, q.Blobs, now)", "sweepMayAsk(route, nil, now) && sweepable(&config.Window{OpenEra: later.OpenEra}, q.Blobs)"),
			one(sweep, "route.Windows[0].OpenEra", "max(route.Windows[0].OpenEra, cfg.OpenEra)")),
		script("sweep-open-era", "TestTheSweepGoesByTheErasThatItsFloorKnew", lost,
			one(verdict, "id.Era() >= floor.OpenEra", "false"), one(sweep, "id.Era() >= s.below", "false")),
		script("sweep-alone", "TestOneHoldersSweepFreesEveryMember", left,
			one(release, "wire.Drops(cfg, blobs)", "map[config.ServerID]wire.Request{r.Self: {Drop: &wire.Drop{Blobs: blobs}}}")),
		script("slow-sweep-forgets-a-refusal", "TestTheSlowSweepLeavesANoteIfItsTestIsRefused", left,
			one(verdict, " || q.verdict != live && q.confirmed != nil", "")),
		script("sweep-only-once", "TestTheSweepFindsAFileWhoseReleaseWasLost", left, one(sweep, "for len(held) > 0 &&", "for false &&")),
		script("sweep-forgets-its-place", "TestTheSlowPassGoesOnWhereItStopped", "has asked about",
			one(sweep, "		s.cursors, s.waitsFor = ", "for id, c := range s.stored { c.SlowEnded = 0; s.stored[id] = c }\ns.cursors, s.waitsFor = ")),
		script("sweep-trusts-a-restored-server", returns, piecesLeft, one(sweep, "c.Lost != lost", "false")),
		script("sweep-trusts-a-restored-disk", returns, piecesLeft, one(sweep, "return cursorWentBack || lostArrivals || lostDrops", "return cursorWentBack || lostArrivals && lostDrops")),
		script("lag-goes-unreported", "TestALoopThatLagsIsReportedAsLate", "expired upload are left", one("server/erasure.go", "r.reclaim.Late() || ", "")),
		script("sweep-notes-the-live", "TestTheFirstPassWritesNoNoteOnALivePiece", "has a note",
			one(verdict, "case q.confirmed != nil && q.confirmed.Names, rowNames(q.answers):", "case false:")),

		script("release-unconfirmed", "TestALoneRecordReleasesNoBlob", lost, one(verdict, "votes >= config.Quorum &&", "votes >= 0 &&")),
		script("release-by-version", "TestAnOldValueUnderAHighVersionReleasesNoBlob", "(synced|bytes): ",
			one(verdict, "confirmed.Origin.Above(", "confirmed.Ballot.Above(")),
		script("release-sent-once", "TestAReleaseIsRepeatedUntilEveryMemberHasAnswered", left, one(release, "case len(kept) == 0:", "case true:")),
		script("release-waits-for-a-deleted-group", "TestANoteOnABlobOfADeletedGroupEnds", "keeps a note for ever",
			one(release, "return cfg.GroupDeleted(id.Group())", "return false")),
		script("release-one-by-one", "TestEachOwnerReleasesEachBlobOnceAndInBatches", "overwrites cost", one(release, "blobs < pageBlobs", "false")),
		script("drain-leaves-notes", "TestNotesOutliveADrainOfEveryOwner", left, one("proto/api/reshape.go", "l.NotesLeft || ", "")),
		script("pull-skips-the-replaced", "TestAFileThatIsReplacedDuringAPullIsReleased", left,
			one("server/handover/collect.go", "case p.mayHaveMissed(", "case false && p.mayHaveMissed(")),
		script("deleted-bucket-leaves-no-notes", "TestTheUnfinishedUploadsOfADeletedBucketGo", left,
			one("server/owner/floor.go", "BucketDeleted: r == nil", "BucketDeleted: false")),
		script("grace-on-a-crowded-disk", "TestAFullDiskDoesNotWaitOutGrace", left, one(release, "if roomy {", "if true {")),
		script("notes-gather-on-a-crowded-disk", "TestNotesGatherOnlyWhileThereIsRoom", "is kept for", one(release, "r.isRoomy() && ", "")),
		script("notes-never-gather", "TestTheMessagesOfEachCallInTheBackground", "of Drop a second", one(release, "if last != waited {", "if false {")),
		script("no-wait-for-room", "TestOverwritesNeverFailForRoom", "out of disk space", one("server/blob/room.go", "case s.lastTry:", "case true:")),
		script("holds-ignored", "TestAMovingDownloadOutlastsItsFile", cut, one(verdict, "return a.Held", "return false")),
	}
}
