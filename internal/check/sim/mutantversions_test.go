//go:build mutants

package sim_test

// versionMutants break the rules of versions, V1 to V15.
func versionMutants() []scriptedMutant {
	const (
		sim, coord, rec = "check/sim", "server/coord", "proto/record"

		heads   = "proto/record/versions.go"
		decide  = "server/coord/decide.go"
		round   = "server/coord/versions.go"
		rows    = "server/coord/rows.go"
		batch   = "store/records/batch.go"
		verdict = "server/reclaim/verdict.go"

		decisions = "TestAWritesDecisions"
		follows   = "TestWhichHeadFollowsWhich"
		straddles = "TestASaveThatStraddlesEnablingDestroysNothing"
		sixteen   = "TestSixteenWritersShareAVersionedKeyThroughHandovers"
		mayLose   = "TestNoRemovalIsFinishedThatMayYetLose"
		noCarry   = "TestNoFileIsCarriedThatAPlainSaveMayYetReplace"
		noLoser   = "TestAWriteThatLostIsNoVersion"
		keeps     = "TestANoncurrentVersionKeepsItsBytesUntilItIsRemoved"
		dies      = "TestARemovalWhoseWriterDiesIsHiddenAndThenFinished"
		finds     = "TestASaveInDoubtFindsItsVersionBeyondTheLineage"
		wrong     = "the versions are"
	)
	unasserted := edit{"server/coord/write.go", "w.versioned() == (w.Value.History != nil)", "true"}
	return []scriptedMutant{
		{"v1-mode-by-config", coord, "TestAWriteTakesTheModeOfItsWindow", "versioned",
			one(round, "return o.window.Versioning !=", "return o.chain.Last().Versioning !=")},
		{"v16-markers-are-nothing", sim, "TestABucketWithOnlyMarkersOnTopIsNotEmpty", "while it holds",
			one("server/coord/bucket.go", ", Markers: true", "")},
		{"v16-lone-by-the-read", sim, "TestARuleRemovesNoMarkerOverVersionsThatItHasSkipped", "has removed",
			one("server/object/expire.go", "if lone {", "if false {")},
		{"v16-no-search", sim, "TestVersionsUnderNoHeadComeBack", wrong,
			one("server/lifecycle/uncover.go", "r.VersionedFrom == 0", "true")},
		{"v16-delete-unsearched", sim, "TestABucketWithOnlyHiddenVersionsIsNotEmpty", "while it holds",
			one("server/object/expire.go", "b.Versioning == record.Unversioned", "true")},
		{"v16-marker-is-null", sim, "TestVersionsUnderNoHeadComeBack", wrong,
			one("server/object/expire.go", "KeepsNull: true, ", "")},
		{"v17-no-ticket", sim, "TestAVersionedKeyKeepsUpOnSlowDisks", "held up",
			one("server/coord/line.go", "(w.If == nil || w.Blind) &&", "false &&")},
		{"v17-late-ticket", sim, "TestAPlaceInLineThatIsTakenLateUndoesNothing", wrong,
			one("server/coord/standing.go", "case a.isInTime():", "case a.isInTime() || !a.announced.IsZero():")},
		{"v17-spill-the-line", sim, "TestABurstOfSavesKeepsItsOrder", "held up",
			one("server/owner/proposals.go", "kept < maxInLine", "false")},
		{"v17-keep-reservations", sim, "TestAReservationThatCommitsNothingHoldsNoSaveUp", "a save takes",
			one("server/coord/line.go", "r != nil && !r.Swap", "false")},
		{"v17-stay-in-line", sim, "TestSavesWhoseClientsHaveLeftHoldNobodyUp", "a save takes",
			one("server/coord/line.go", "w.leavesLine = w.hasLeftLine", "w.leavesLine = nil")},
		{"v17-reserved-stay-in-line", sim, "TestReservedSavesWhoseClientsHaveLeftHoldNobodyUp", "a save takes",
			one("server/coord/line.go", "return w.Abandoned != nil &&", "return w.Reserved == nil && w.Abandoned != nil &&")},
		{"v17-keep-an-ended-turn", sim, "TestASaveThatLearnsItsOutcomeAfterABoundaryHoldsNobodyUp", "a save takes",
			one("server/coord/pass.go", "s == promising || s == keeping }", "s == promising }")},
		{"v17-withdrawn-bid-returns", sim, "TestALongLineWhoseClientsHaveLeftHoldsNobodyUp", "stuck",
			one("server/owner/proposals.go", "over != nil && over.IsOpen()", "false")},
		{"v20-twins-cut", sim, "TestSecondAttemptsCutNoLine", "stuck",
			one("server/coord/riders.go", "if !isTwin {", "if isTwin { break } else {")},
		{"v20-late-saves-cut", sim, "TestLateSavesCutNoLine", "stuck",
			one("server/coord/line.go", "return w.Place.standing().own.IsZero() &&", "return false &&")},
		{"v19-no-bound", sim, "TestAKeyAtTwiceItsCeilingServesThatCeiling", "stuck",
			one("server/owner/proposals.go", "q.Joins &&", "false &&")},
		{"v19-any-burst", sim, "TestALineOfSavesIsBoundedEvenInABurst", "stuck",
			one("server/owner/crowd.go", " || saves >= mostSaves", "")},
		{"v19-short-burst", sim, "TestALineOfSavesIsBoundedEvenInABurst", "stuck",
			one("server/owner/crowd.go", "saves >= mostSaves", "saves >= crowdSaves")},
		{"v19-refuse-a-burst", sim, "TestABurstOfUnderASecondIsWaitedOut", "have failed",
			one("server/owner/crowd.go", "now-p.crowding.began > burstSpan", "true")},
		{"v19-bound-by-count", sim, "TestALongLineThatMovesRefusesNoSave", "have failed",
			one("server/owner/crowd.go", "&& waits > crowdWaits", "&& waits >= 0")},
		{"v1-return-unsettled", sim, "TestEnablingWaitsUntilItsWindowHasSettled", "has returned",
			one("server/object/bucket.go", "hasSettled(cfg, b, at)", "true")},
		{"v2-resend-plain", sim, straddles, wrong, []edit{unasserted,
			{"server/coord/pass.go", "return w.nextVersionedStep()",
				"if w.exposure != inDoubt { return w.nextVersionedStep() }"}}},
		{"v2-show-exposed", sim, "TestASaveInDoubtFromBeforeVersioningReplacesNoFileThatIsSeenAfterwards", wrong,
			one("server/coord/exposed.go", "< len(w.Owners)", "< config.Quorum")},
		{"v2-ack-late-plain", coord, decisions, "won after all", one(decide, "s.mayHaveDestroyed(succession[ours])", "false")},
		{"v2-retry-released", coord, decisions, "V2: its blobs", one(decide, " && !s.straddles(s.first):", ":")},
		{"v3-plain-put", sim, sixteen, wrong, []edit{
			{"server/owner/proposals.go", "Promise: q.Ballot}}}", "Promise: record.Ballot{}}}}"},
			{"server/owner/proposals.go", "if outbid(q, proposed) || o.shuns(q) || a.rides {", "if true {"}}},
		{"v3-loser-says-ok", coord, decisions, "another hides it", one(decide, "!s.versioned() && len(", "len(")},
		{"v4-replace-unconfirmed", sim, mayLose, wrong, one(round, " || !t.confirmed(w.window)", "")},
		{"v4-ignore-earlier-promise", sim, mayLose, wrong, one(round, "!t.confirmed(w.window)", "len(t.holders) < 2")},
		{"v4-carry-unversioned", sim, noCarry, wrong,
			one(round, "t.winner.Ballot.Window >= w.chain.VersionedFrom", "true")},
		{"v4-one-promise", sim, "TestAHeadThatIsDecidedFirstGetsASecondPromise", "no promise", one(round,
			"w.decided, w.next = &winner.Origin, promising", "ballot.Attempt += 2; w.attempt += 2; if true { return w.propose(ballot, &findings{winner: winner}, false) }")},
		{"v5-own-row", sim, noCarry, wrong,
			one(batch, "seq = t.mergeCarry(e, rowBody, seq)", `seq = t.mergeCarry(e, rowBody, seq)
			own := record.Entry{Key: e.Key.Row(e.Record.Origin), Record: e.Record}
			own.Record.History = &record.History{ID: e.Record.Origin}
			t.merge(t.entry(own.Key), &own, op.body(i, f), seq, op.Floor); seq++`)},
		{"v5-keep-displaced", sim, noLoser, wrong, one(batch, "seq = t.mergeCarry(e, rowBody, seq)", `_ = rowBody
			own := *e
			own.Record.History = old.Record.Adding(e.Record.Origin, record.Enabled)
			seq = t.mergeCarry(&own, old.Body, seq)`)},
		{"v5-merge-skips-rows", sim, "TestAHeadBringsItsRowByRepairToo", "has come with",
			one(batch, "if e.Record.History != nil &&", "if op.Commit && e.Record.History != nil &&")},
		{"v5-old-stamp", rec, follows, "old stamp", one(heads, "row.Stamp = r.Stamp", "")},
		{"v5-carry-removed", rec, follows, "head 4", one(heads, " && !slices.Contains(next.Gone, old.ID)", "")},
		{"v6-remove-at-once", rec, follows, "head 3", one(heads, "old.Cut, old.Gone", "old.Cut, next.Gone")},
		{"v6-heir-unchecked", sim, "TestARemovalRestoresNoVersionThatIsGone", wrong,
			append(one("server/object/versions.go", "present.Origin != head.Origin &&", "false &&"),
				one("server/object/versions.go", "w.Removal.Heir; heir != nil {", "w.Removal.Heir; heir != nil && false {")...)},
		{"v7-no-finish", sim, dies, "is still", one("server/lifecycle/finish.go", "_ = f.Files.Finish(k)", "")},
		{"v7-forget-unfinished", rec, follows, "head 9", one(heads, " || r.IsUnfinished()", "")},
		{"v7-forget-marker", rec, follows, "head 8", one(heads, "r.HasVersion() || r.IsUnf", "r.Live || r.IsUnf")},
		{"v8-keep-old-null", rec, follows, "head 3", one(heads, "next.Gone = []Ballot{next.Null}", "")},
		{"v9-show-gone", sim, dies, wrong, one(heads, " && !slices.Contains(h.Gone, id)", "")},
		{"v9-show-newer", rec, "TestOnlyOlderRowsBelongToAHead", "wrong rows",
			one(heads, "h.ID.Above(id)", "h.ID != id")},
		{"v9-rows-new-window-only", sim, "TestVersionsAreListedWhileTheirRouteChangesHands", wrong,
			one("server/coord/survey.go", "o.chain.Consulted(o.window.Num)", "[]config.Window{*o.window}")},
		{"v9-no-second-look", sim, "TestAListingOfVersionsShowsOneInstant", wrong,
			one("server/object/listversions.go", "return l.lookAgain()", "return nil")},
		{"v10-release-by-head", "server/reclaim", "TestWhatRowsSayOfABlob", "a later head",
			one(verdict, "q.confirmed != nil && q.confirmed.Versioned", "false")},
		{"v10-sweep-head-only", sim, keeps, "cannot be read", one(verdict, "return a.RowNames", "return false")},
		{"v10-sweep-one-answer", "server/reclaim", "TestWhatRowsSayOfABlob", "one owner",
			one(verdict, "shown.Names, rowNames(answers)", "shown.Names, shown.RowNames")},
		{"v11-tidy-head-only", sim, keeps, "cannot be read",
			one("server/upload/tidy.go", "file.History != nil", "false")},
		{"v12-expire-unchecked", sim, "TestARuleRemovesNoVersionOnACountThatIsOutOfDate", wrong,
			one("server/object/expire.go", "present.Head().Cut != head.Head().Cut || ", "")},
		{"v13-return-unproven", sim, "TestAReadOfABusyKeyReturnsNoHeadThatHasLost", "has returned",
			one("server/coord/read.go", "slices.Contains(t.winner.Lineage, r.earlier.Origin)",
				"slices.Index(successionOf(&t.winner), r.earlier.Origin) != 0")},
		{"v13-pass-no-round", coord, "TestAReadOfABusyKeyOutlastsTheRoundThatItMet", "has returned",
			one("server/coord/read.go", "case !r.met.Above(t.winner.Origin):", "default:")},
		{"v13-return-a-rewrite", coord, "TestAReadOfABusyKeyReturnsNoRewriteThatMayHaveLost", "has returned",
			one("server/coord/read.go", "t.winner.Ballot != t.winner.Origin", "false")},
		{"v6-many-unchecked", sim, "TestVersionsThatAreRemovedTogetherTakeNoOtherAlong", wrong,
			one("server/object/removemany.go", "!present.VersionID().Above(rows[0].Origin)", "false")},
		{"v14-count-twice", sim, "TestAVersionCountsOnceThoughAWriteThatLostHasCarriedIt", "counts as",
			one("server/lifecycle/finish.go", "_ = f.Files.CountOnce(k)", "")},
		{"v14-free-markers", sim, "TestDeleteMarkersKeepToTheQuota", "past the quota",
			one("server/quota/charge.go", " && !c.keepsVersions()", "")},
		{"v8-mark-unread", sim, "TestAnotherAttemptCallsAReplacedNullVersionNull", "says that it has made",
			one("server/coord/repeat.go", " || origin.Attempt&nullMark != 0:", ":")},
		{"v15-no-search", sim, finds, "may or may not", one(decide, "case s.beyondLineage():", "case false:")},
		{"v15-one-page", sim, finds, "the save has made|held up",
			one("server/coord/tombstones.go", "l.From <= end", `l.From == ""`)},
		{"v15-rows-only", sim, "TestASaveInDoubtFindsItsVersionCurrentAfterManyRemovals", "held up", []edit{
			{rows, "= t.winner.Inherited(),", "= nil,"}, {decide, "!s.removal && !id.IsZero()", "false"}}},
		{"v15-any-floor", sim, "TestASaveWhoseVersionMayBeForgottenStaysInDoubt", "the save ends",
			one("server/coord/survey.go", "o.pinned, o.ownWindow = l.pinned, l.ownWindow", "")},
		{"v15-final-unversioned", coord, decisions, "V15: but one",
			one(decide, "s.shared.Swap || s.alwaysVersioned()", "s.shared.Swap || s.versioned()")},
		{"v18-no-warrant", sim, "TestARemovedRuleDeletesNothing", wrong,
			one("server/access/access.go", "if p.Caller.Warrant != nil {", "if false {")},
		{"v18-no-fence", sim, "TestARemovedRulesWriteThatWasOnItsWayIsFenced", wrong,
			one("control/routes/buckets.go", "config.WithdrawsRules(b.Lifecycle, req.Lifecycle)", "false")},
		{"v18-own-copy-first", sim, "TestARemovedRuleDeletesNothing", wrong,
			one("server/coord/write.go", "if w.OthersFirst {", "if false {")},
		{"v12-age-by-the-clock", "proto/config", "TestTheCalendarMakesNoFileOlderThanItIs", "counts as old: true",
			one("proto/config/calendar.go", "i == 0 || s.From <= since", "i >= 0")},
	}
}
