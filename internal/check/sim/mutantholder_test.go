//go:build mutants

package sim_test

import "slices"

// holderMutants break the rules by which servers keep, compare and drop pieces.
func holderMutants() []scriptedMutant {
	const dir = "server/blob/holder"
	in := func(file, from, to string) []edit { return one(dir+"/"+file, from, to) }
	const lateSync, lostDisk = "TestACopyThatIsSyncedAfterItsEpochIsNotAcknowledged", "TestALostDiskBeginsAnEpoch"
	const lateDisk, salvaged = "TestADiskThatGoesWhileItsServerIsDownIsAFaultUntilItReturns", "TestAPieceOfASalvagedGroupStaysUntilEveryHolderHasIt"
	const unreadable = "TestABlobThatNoHolderCanReadHoldsUpNoOther"
	return append(slices.Concat(codingMutants(), unevenMutants(), waitMutants(), pieceStoreMutants()), []scriptedMutant{
		{"check-before-sync", dir, lateSync, "copies: ", in("answer.go", "_, err := h.under(id, epoch); err != nil", "false")},
		{"ack-old-epoch", dir, lateSync, "copies: ", in("answer.go", "case g.Epoch > epoch:", "case false:")},
		{"show-unknown-epoch", dir, "TestAMemberThatIsBehindAnswersNoComparison", "copies: ", in("answer.go", " || g.Epoch < epoch:", ":")},

		{"no-epoch-at-boot", dir, lostDisk, "copies: ", one("proto/config/group.go", "if g.HasHolder(server) ||", "if false &&")},
		{"lost-disk-keeps-its-epoch", dir, lostDisk, "copies: ", in("loss.go", "if !h.isMember(cfg, id) {", "if true {")},
		{"mix-epochs-after-a-boot", dir, "TestAWriterAddsUpNoAcknowledgementsAcrossEpochs", "copies: ",
			one("server/blob/stage.go", "\t\ts.enter(present)\n", "s.group = present\ns.sendMissing()\n")},

		{"show-unsynced", dir, "TestAMemberShowsACopyOnlyOnceItIsSynced", "unsynced: ",
			one("store/pieces/commit.go", "v.data.sync(v.rt)", "func() error { v.rt.Go(func() { _ = v.data.sync(v.rt) }); return nil }()")},
		{"finish-before-making", dir, "TestOnlySyncedCopiesFinishAnEpoch", "copies: ",
			in("follow.go", "return h.restoreListed(c, lacking)",
				"h.Runtime.Go(func() { _ = h.restoreListed(c, lacking) })\nreturn nil")},
		{"compare-previous-only", dir, "TestTheOnlyCopiesMayBeTwoEpochsBack", "copies: ",
			in("group.go", "range c.Members() {", "range slices.Concat(c.Holders, c.Former[max(len(c.Former)-3, 0):]) {")},
		{"compare-without-one", dir, "TestTheOnlyCopyMayBeOnTheMemberThatDoesNotAnswer", "copies: ", slices.Concat(
			in("group.go", "\tif slices.ContainsFunc(g.sources,", "unread := 0\nif slices.ContainsFunc(g.sources,"),
			in("group.go", "{ return s.read < s.needed }", "{ if s.read < s.needed { unread++ }; return unread > 1 }"))},
		{"failed-fetch-skips", dir, "TestAFailedFetchIsNeverSkipped", "copies: ",
			in("repair.go", "return o, cmp.Or(failures...)", "return o, nil")},
		{"cursor-passes-unsupplied", dir, unreadable, "copies: ", in("follow.go", "if len(c.unsupplied) > 0 {", "if false {")},
		{"unsupplied-is-not-retried", dir, unreadable, "copies: ", in("follow.go", "= s.ahead, s.unsupplied", "= s.ahead, nil")},
		{"unsupplied-holds-up-the-rest", dir, unreadable, "stuck: ", in("follow.go", "c.more = page.More", "c.more = false")},
		{"absent-piece-has-not-moved", dir, "TestAPieceThatMovesBetweenAnswersIsFound", "copies: ",
			in("follow.go", "h.needAllAgain(c.source.group)", "")},
		{"void-cursor-goes-on", dir, "TestACursorIsVoidOnceItsMemberHasGoneBack", "copies: ",
			in("answer.go", "page, err = h.Pieces.Since(id, record.Position{}, limit)",
				"head, _ := h.Pieces.Head(id)\npage, err = h.Pieces.Since(id, record.Position{Run: head.Run, Seq: min(after.Seq, head.Seq)}, limit)")},

		{"news-passes-a-gap", dir, "TestNewsAfterAGapMovesNoCursor", "copies: ", in("announce.go", " && p.After.Seq <= cursor.Seq", "")},
		{"news-counts-as-a-read", dir, "TestOldNewsIsNoReadToTheEnd", "copies: ", in("follow.go", "for s.read == s.asked && ", "for ")},
		{"failed-news-is-forgotten", dir, "TestAFetchThatNewsCalledForIsTriedAgain", "copies: ",
			in("follow.go", "\t\tif c.heard != nil {\n\t\t\ts.asked++", "if false {\ns.asked++")},
		{"lead-runs-from-the-news", dir, "TestAMissedCopyIsFetchedOnceItsWritersLeadIsOver", "stuck: ", in("announce.go", "page.Ages[i] = now - at", "_, _, _ = i, now, at")},
		{"refused-third-copy-stays", "server/blob", "TestABlobWhoseThirdCopyIsRefusedMovesToAFitGroup", "copies: ",
			one("server/blob/stage.go", "\t\t\ts.moveForThirdCopy()\n", "")},
		{"named-blob-moves", "server/blob", "TestABlobThatARecordMayNameStaysWhereItIs", "bytes: ", one("server/blob/stage.go", "s.named || ", "")},

		{"drain-early", dir, "TestAFormerHolderKeepsItsPiecesUntilTheEpochIsComplete", "copies: ", slices.Concat(
			in("group.go", "c != nil && c.HasMember(", "c != nil && c.HasHolder("), in("group.go", "info.Pieces > 0", "info.Pieces < 0"))},
		{"drain-late", dir, "TestASlotThatComesBackStartsAfterTheDrop", "copies: ",
			in("group.go", "h.Pieces.DropGroup(id)", "h.Runtime.Go(func() { h.Tasks.Sleep(3 * time.Second); h.Pieces.DropGroup(id) })")},

		{"loss-while-stopped-unnoticed", dir, lateDisk, "faults: ", in("loss.go", "h.stock.Wiped = wiped", "h.stock.Wiped, h.stock.Shelves = wiped, nil")},
		{"first-piece-unlisted", dir, lateDisk, "faults: ", in("answer.go", "h.awaitListed(id)", "error(nil)")},
		{"healed-by-a-restart", dir, lateDisk, "faults: ", in("loss.go", "l.Awaited, isBack)", "l.Awaited, func(record.Position) bool { return true })")},
		{"healed-beside-another-fault", dir, lateDisk, "faults: ", in("loss.go", " && len(c.Faults()) == 1", "")},
		{"older-disk-continues", dir, "TestADiskThatComesBackOlderOrWithoutItsStandInIsStillAFault", "faults: ",
			one("store/pieces/shelves.go", "s.history.Continues(mark, s.Mark.Seq)", "s.history.Continues(record.Position{Run: mark.Run}, s.Mark.Seq)")},
		{"moved-group-goes-unnoticed", dir, "TestAGroupThatMovedToTheMissingDiskUnseenIsAFault", "faults: ",
			in("loss.go", "range moved {", "range moved[:0] {")},
		{"dropped-group-awaits-an-unused-disk", dir, "TestADiskThatWasOutOfUseIsNotAwaitedForADroppedGroup", "faults: ",
			in("loss.go", "var gone []record.Position", "gone := slices.Clone(h.stock.Away)")},
		{"lost-records-come-back", dir, "TestLostRecordsAreNotHealedByADiskThatReturns", "faults: ",
			in("loss.go", "h.lose(cfg, c.ID, record.Position{}).Epoch--", "")},
		{"answer-before-the-loss-is-known", dir, "TestAMemberAnswersNothingUntilTheConfigShowsItsLoss", "silence: ",
			in("loss.go", " || !slices.Contains(c.Wiped, h.Peers.Self))", ")")},
		{"drop-a-salvaged-group", dir, salvaged, "copies: ", in("group.go", "err != nil || info.Pieces > 0", "err != nil || info.Pieces < 0")},
		{"shed-in-step-with-floors", dir, "TestADeadSurplusPieceGoesThoughItsProofComesOnlyNowAndThen", "tidy: ",
			in("surplus.go", "wait = env.Jitter(", "_ = env.Jitter(")},
		{"offer-to-one-holder", dir, salvaged, "copies: ", in("surplus.go", "range holdersOf(c, id.Kind()) {", "range holdersOf(c, id.Kind())[:1] {")},
		{"drop-what-one-holder-shows", dir, salvaged, "copies: ",
			in("plan.go", "s.atAll(holdersOf(s.group, kind), kind)", "s.all().Has(kind)")},
		{"drop-what-nobody-can-judge", dir, "TestAReturningMemberBringsBackNoDeadBlobAndKeepsWhatNobodyCanJudge", "copies: ",
			in("surplus.go", "s.Pieces.Drop(dead...)", "s.Pieces.Drop(doubtful...)")},
		{"healed-for-a-past-slot", dir, "TestAHolderIsNotHealedForASlotThatHasLeftIt", "faults: ", in("loss.go", " && refilled && ", " && (refilled || true) && ")},
		{"drop-an-offered-piece-late", dir, "TestAnOfferedPieceIsNotDroppedOnceItsSlotHasComeBack", "copies: ",
			in("surplus.go", "now == nil || now.Epoch != c.Epoch", "now == nil")},

		{"read-keeps-config", dir, "TestAReaderLearnsFromDrainedServersWhereABlobWent", "the download broke off",
			one("server/peers/peers.go", "p.Behind(from.Config, from.Server)", "")},
	}...)
}
