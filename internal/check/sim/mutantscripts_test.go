//go:build mutants

package sim_test

import (
	"regexp"
	"slices"
	"testing"
)

// scriptedMutant is one that seeds catch too rarely to rely on, or cannot see. One test must catch it instead.
type scriptedMutant struct {
	name string
	// test is in the package at dir, which is relative to internal/.
	dir, test string
	// says is a pattern for the failure. A script that merely goes astray does not show that the rule is needed.
	says  string
	edits []edit
}

func scriptedMutants() []scriptedMutant {
	return slices.Concat(limitMutants(), backupMutants(), lagMutants(), queueMutants(), doorMutants(), roleMutants(), standInMutants(), lateMutants(), dateMutants(), piecesMutants(), passOverMutants(), identityMutants(), resumeMutants(), asideMutants(), planeMutants(), repairMutants(), auditMutants(), readMutants(), holderMutants(), reclaimMutants(), format1Mutants(), quotaMutants(), []scriptedMutant{
		{"confirmed-by-any-window", "check/sim", "TestOnlyTheRequestsOwnWindowConfirmsARecord", "(value|history): ",
			one("server/coord/read.go", "t.confirmed(r.window)\n",
				"false\nfor _, w := range r.chain.Consulted(r.window.Num) { confirmed = confirmed || t.confirmed(&w) }\n")},
		{"list-past-a-skipped-folder", "check/sim", "TestAFolderIsListedThoughOneOwnerSkippedItsOnlyFile",
			"has 0 folders",
			one("server/coord/list.go", "} else if c.lastHeard {", "} else if false {")},
		{"read-ignores-promise", "check/sim", "TestAReadShowsNoValueThatARoundMayStillPassOver",
			"got <nil>",
			one("server/coord/query.go", "return t.promise.Above(t.winner.Ballot)", "return false")},
		{"complete-outlives-its-upload", "check/sim", "TestACompleteThatStallsMakesNoFileOfAnAbortedUpload",
			"has made the file|bytes: ",
			one("server/upload/complete.go", "return m.stillHolds(held)", "return nil")},
		{"swap-replaces-any-value", "check/sim", "TestASecondAttemptAtAReservedSwapBringsNoFileBack",
			"the error <nil>",
			one("server/coord/reservation.go", "w.first, w.counter = r.Base,",
				"w.first, w.counter = record.Ballot{Window: 1 << 30},")},
		{"scan-ahead-of-the-floor", "check/sim", "TestAPlannedOwnerThatIsBehindGivesAnotherNoDeletedFile",
			"keeps a file",
			one("server/owner/admit.go", "how < pull && u.Floor > v.route.Floor()", "false")},
		{"round-skips-its-turn", "check/sim", "TestConditionalWritersTakeTurnsOnSlowDisks", "no verdict for",
			one("server/coord/round.go", "t, err := o.query(question{intent: wire.Turn,",
				"if true { return new(findings), nil }; t, err := o.query(question{intent: wire.Turn,")},
		{"ballot-dropped-at-a-boundary", "check/sim", "TestAConditionalWriteKeepsItsBallotAtABoundary", "the conditional write",
			one("server/coord/pass.go", "w.next = keeping", "")},
		{"turn-dropped-at-a-boundary", "check/sim", "TestAConditionalWriteKeepsItsTurnAtABoundary", "the conditional write",
			one("server/owner/proposals.go", "q.Ballot.Window < q.Under.Window {", "false {")},
		{"turn-dropped-at-a-floor", "check/sim", "TestAConditionalWriteKeepsItsTurnAtABoundary", "the conditional write",
			one("server/owner/proposals.go", "max(q.ballot.Window, q.keptIn) < floor", "q.ballot.Window < floor")},
		{"full-owner-drops-deletes-with-bodies", "check/sim", "TestAnOwnerWhoseReserveIsSpentCatchesUpOnADeleteWithABody", "the delete took",
			one("server/handover/collect.go", "!hasBody(e) && !e.Record.IsNewFile()", "false")},
		{"promises-not-pulled", "check/sim", "TestAPullBringsPromises", "history: ", one("server/owner/merge.go", "e.Promise.Window < h.Mark", "true")},

		{"coordinator-waits-for-its-disk", "check/sim", "TestAServerWithAHungDiskCoordinatesByTheNewConfig", "a put took|for their coordinator's disk",
			one("server/server.go", "Now: r.peers.ClusterTime, Feed: newest,", "Now: r.peers.ClusterTime, Feed: feed,")},
		{"config-published-unsaved", "check/sim", "TestAServerAnswersAndReportsOnlyByAConfigThatItHasSaved", "its messages name",
			one("server/saver.go", "\tw := &s.waiting\n", "\tw := &s.waiting\ns.feed.Publish(next, nil)\n")},

		{"second-version-unannounced", "check/sim", "TestAVersionThatReplacesAGuessIsAnnouncedToo", "the abandoned put has won",
			one("server/coord/ballot.go", "\tt, err = o.query(q)\n", "")},
		{"reservation-unannounced", "check/sim", "TestAWriteCountsPastAnEarlierReservation", "the reserved put has won",
			one("server/coord/write.go", "ballot, t, err := o.announce(id, 0, question{joins: o.versioned()})",
				"t, err := o.query(question{})\nballot := o.choose(id, 0)")},
		{"restart-forgets-proposals", "server/owner", "TestARestartedOwnerTakesNoWriteUnderTheOldWindow", "got ok .*want not ready",
			one("server/owner/proposals.go", "q.Under.FixedAt <= o.Boot", "false")},
		{"split-forgets-the-fence", "server/owner", "TestChildrenInheritTheFenceAndCursorsThroughSeveralSplits", "want redirect",
			one("server/owner/split.go", "children, values = append(", "child.Fence = 0\nchildren, values = append(")},
		{"split-forgets-proposals", "server/owner", "TestBothHalvesOfASplitKeepTheProposals", "shows the proposal 0",
			one("server/owner/split.go", ", proposals: parent.proposals.clone()", "")},
		{"resent-part-may-lose", "server/owner", "TestAttemptsAtOnePartCountPastEachOther", "shows the proposal 0",
			one("server/owner/proposals.go", "if !record.IsPart(k.Name) {", "if true {")},

		{"mix-epochs", "server/blob", "TestAcknowledgementsDoNotAddUpAcrossEpochs", "counts as durable", one("server/blob/stage.go",
			"s.enter(present)", "s.group = present\ns.sendMissing()")},
		{"read-unchecked", "server/blob", "TestAReadTakesOnlyBytesWithTheWritersChecksum", "read 100000 bytes",
			one("server/blob/reader/reader.go", "blocks.Check(blob.Piece(c.kind)); err != nil", "error(nil); err != nil")},
		{"closed-era-kept", "server/blob", "TestBlobsThatASweepMayTakeAreStoredAgain", "a blob of era",
			one("server/blob/upload.go", "b.ID.Era() < open", "b.ID.Era() < 0")},

		{"list-trusts-a-silent-quorum", "check/sim", "TestAListingTrustsNoTombstoneThatOneOwnerHides", "history: ",
			one("server/coord/survey.go", "return r.hid() && !r.heardAll()", "return false")},
		{"list-trusts-the-new-owners", "check/sim", "TestAListingTrustsNoFileThatOldOwnersHaveDeleted", "history: ",
			one("server/coord/candidates.go", " && config.Covered(r.windows, t.holders)", "")},
		{"gaps-between-files-hide-markers", "check/sim", "TestDeleteMarkersCrossTheNetworkOnlyIfTheyAreListed", "of the page is",
			one("store/records/skim.go", "if k.FilesOnly {", "if true {")},
		{"gap-ignores-a-racing-write", "store/records", "TestASkimShowsEveryFileThatCameBeforeIt", "it showed", one("store/records/gaps.go", "known.add(g, changed[i])", "known.add(g, changed[i][:0])")},

		{"complete-without-bodies", "check/sim", "TestAMoveToTwoFullServersSettlesAndServes", "the floor rose although",
			one("server/handover/finish.go", "if !h.hasBytes(a) {", "if false {")},
		{"no-barrier", "check/sim", "TestNoOwnerFinishesBeforeAllHavePulled", "floor: ", one("server/handover/state.go", "r.AllPulled == open.Num && ", "")},
		{"owner-merges-a-planned-owner", "check/sim", "TestAnOwnerTakesNothingFromAPlannedOwner", "has .*Live:true",
			one("server/handover/assignment.go", "return a.first != pulling &&", "return false &&")},

		{"proof-outlives-a-boot", "check/sim", "TestAProofEndsWithItsOwnersBoot", "stopped: ", []edit{
			{"control/redeploy/lend.go", " || routes.BootedSince(r.Config, id, w)", ""},
			{"control/redeploy/lend.go", "case len(unpulled) > 0:", "case false:"}, // the wait for its pull would hide it
		}},
		{"proof-ignores-the-logs", "check/sim", "TestAProofCoversALoneRecord", "stopped: ", one("server/handover/cover.go", " && !h.reached(u.Route, end)", " && false")},
		{"stops-unproven", "check/sim", "TestAProofCoversALoneRecord", "stopped: ",
			one("control/redeploy/lend.go", "case !r.stillProves(route, proven[route.ID], batch):", "case false:")},
		{"proof-by-one-owner", "check/sim", "TestAProofCoversALoneRecord", "stopped: ", one("ops/admin/prove.go", "holders[i] >= config.Quorum", "holders[i] >= 1")},
		{"proof-without-bodies", "control", "TestNoServerStopsUntilTwoOthersHoldItsInlineBodies", "want an error",
			one("ops/admin/prove.go", "logs, wire.HasBytes)", "logs, wire.HasRecords)")},
		{"stops-before-third-copies", "check/sim", "TestARedeployWaitsForABlobsThirdCopy", "bytes: ", one("control/redeploy/excuse.go", "return left == 0", "return true")},
		{"no-stand-in-group", "control", "TestTheStandInGroupOutlastsOneMoreFault", "every open group has one of",
			one("control/redeploy/excuse.go", "if !r.hasStandInGroup(all, batch) {", "if false {")},
		{"new-bucket-on-a-stopped-server", "control", "TestANewBucketSparesAStoppedServerAndThenSpansTheZones", "requests consult s2",
			one("control/routes/standin.go", "(r == nil || r.Ended) && !slices.ContainsFunc(home[:], d.isAbsent)", "r == r")},
		{"loan-ignores-its-lender", "check/sim", "TestALoneRecordOnTheLenderHoldsUpNoRedeploy", "the redeploy took more than",
			one("server/handover/assignment.go", " && !a.loan", "")},

		{"unheard-boot-loses-the-proof", "check/sim", "TestABootThatDiesUnheardLeavesNoDoubt", "is in doubt",
			one("server/boot.go", "s.inheritProof()", "")},
		{"serve-before-pull", "server/owner", "TestARestartedOwnerCountsOnlyForLaterWindowsAndPullsFirst", "got ok .*want not ready",
			one("server/owner/admit.go", "return v.pulled == 0 &&", "return false &&")},
		{"cursor-survives-rollback", "server/owner", "TestACursorIsVoidOnceARolledBackLogHasGrownPastIt", "the scan showed",
			one("server/owner/scan.go", "continues := st.Continues(c.Log)", "continues := c.Log.Run != 0 && c.Log.Seq <= head.Seq")},
		{"rotten-lone-body-stays", "check/sim", "TestARottenBodyThatNobodyElseHasHoldsUpNoFloor", "the floors are",
			one("server/handover/heal.go", "return h.Displace(e.Key, e.Record.Ballot, scanTimeout)", "return nil")},

		{"claim-released-under-a-rival", "check/sim", "TestAFailedCompleteLeavesItsRivalsClaim", "both completed and aborted",
			one("server/upload/claim.go", "if held.alone && !inDoubt {", "if true {")},
		{"client-resumes-any-version", "../test/routing", "TestADownloadGoesOnFromAnotherServer", `got "3456.* 1048577 bytes in all, <nil>`,
			append(one("../client/resume.go", ` "If-Match": {d.etag},`, ""),
				one("../client/resume.go", "partial && d.save.is(saveOf(response))", "partial")...)},
		{"client-resumes-any-save", "../test/routing", "TestADownloadSplicesNoTwoSavesThatShareAnETag", "bytes of the second save",
			one("../client/resume.go", "partial && d.save.is(saveOf(response))", "partial")},
	})
}

// catch runs the mutant's test. That the test passes without the mutant is for the ordinary suite to show.
func (m scriptedMutant) catch(t *testing.T, tests mutatedTests) {
	tests.threads = 4 // a test outside the simulator may need its goroutines to race
	out := tests.run(t.Context(), "-test.run", "^"+m.test+"$")
	failure := regexp.MustCompile(`(?s)--- FAIL: ` + m.test + `.*?(?-s)(` + m.says + `.*)`).FindSubmatch(out)
	if failure == nil {
		t.Fatalf("%s did not fail with %q:\n%.2000s", m.test, m.says, out)
	}
	t.Logf("%s: caught by %s: %s", m.name, m.test, failure[1])
}
