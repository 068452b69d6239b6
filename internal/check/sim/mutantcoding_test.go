//go:build mutants

package sim_test

import "slices"

// codingSeedMutants show that the simulator's checks of coded blobs can fail.
func codingSeedMutants() []mutant {
	const holder = "server/blob/holder/"
	return []mutant{
		{"coding-coded-at-k", safety, 1000, one(holder+"shown.go", "if !s.of(holder).Has(record.ShardKind(slot))",
			"if !s.of(holder).Has(record.ShardKind(slot)) && len(s.by) < s.group.Code.K")},
		{"coding-finish-before-rebuilding", safety, 1000, one(holder+"follow.go", "return h.restoreListed(c, lacking)",
			"h.Runtime.Go(func() { _ = h.restoreListed(c, lacking) })\nreturn nil")},
		{"coding-no-surplus", liveness, 1000, one(holder+"stripes.go", "h.Pieces.Drop(q.Blobs...).Wait()", "nil")},
		{"coding-sweep-passes-shards", liveness, 1000, one("server/reclaim/judge.go", "p.ID.Blob()", "p.ID")},
	}
}

// codingMutants break the rules by which copies become shards, and shards are rebuilt and dropped.
func codingMutants() []scriptedMutant {
	const dir, whole, tidy = "server/blob/holder", "whole: ", "tidy: "
	in := func(file, from, to string) []edit { return one(dir+"/"+file, from, to) }
	const lacksOwn, swap, unheard = "if !s.of(holder).Has(record.ShardKind(slot))", "TestHoldersThatSwapSlotsSwapShards", "TestABlobIsNotPassedOverUntilEveryMemberHasAnswered"
	return []scriptedMutant{
		{"shard-instead-of-copy", dir, "TestAShardIsNoStandInForACopy", whole,
			in("plan.go", "at.codes && s.coded()", "at.codes && s.all().Shards() != 0")},
		{"shard-only-if-no-copy", dir, "TestRepairFinishesWhatACoderBegan", whole,
			in("plan.go", "return s.all().Shards() != 0", "return !s.all().Has(record.Copy)")},
		{"copy-even-if-coded", dir, "TestAHolderDoesNotFetchBackTheCopyThatItDropped", tidy,
			in("plan.go", "at.codes && s.coded()", "false")},
		{"wait-for-stubs", dir, "TestWhatAReleaseLeftBehindHoldsUpNoEpoch", "stuck: ",
			in("plan.go", "if !s.enough() {", "if false {")},
		{"failed-rebuild-skips", dir, "TestAFailedRebuildIsNeverSkipped", whole,
			in("repair.go", "return lacking, cmp.Or(failure, errAbsent)", "return nil, nil")},
		{"passed-over-unheard", dir, unheard, whole, in("follow.go", "return o.unheard // no blob", "return nil //")},
		{"open-blob-not-listed", dir, unheard, whole,
			in("follow.go", "h.Pieces.Owe(c.config.ID, o.left[open]).Wait()", "nil")},
		{"open-blob-forgotten", dir, unheard, whole,
			in("mend.go", "return o.unheard", "return m.forget(nil, o.left[open])")},
		{"lost-shard-taken-for-stored", dir, "TestAShardThatWasGivenUpOnIsMadeOnceItsBlobReturns", whole,
			in("mend.go", "m.newShards.remove(storedShard{m.group, id})", "_ = id")},

		{"copy-counts-as-piece", dir, "TestACopyIsNoStandInForAShard", whole, in("shown.go", lacksOwn, lacksOwn+" && !s.of(holder).Has(record.Copy)")},
		{"any-shard-counts", dir, "TestTheShardOfAFormerSlotDoesNotCount", whole, in("shown.go", lacksOwn, "if _ = slot; s.of(holder).Shards() == 0")},
		{"coded-at-k", dir, "TestCopiesStayUntilEveryHolderHasItsShard", whole, in("shown.go", lacksOwn, lacksOwn+" && len(s.by) < s.group.Code.K")},
		{"code-narrow", dir, "TestBadCodingRequestsAreRefused", "answered ok",
			in("stripes.go", "if !c.IsWide() {", "if c == nil {")},
		{"show-unsynced-shard", dir, "TestAShardCountsOnlyOnceItIsSynced", "copies: ",
			in("supply.go", "outcomes = h.store(shards)",
				"kept := slices.Clone(shards)\nfor i := range kept { kept[i].Data = kept[i].Data.Share() }\n"+
					"outcomes = make([]error, len(kept))\nh.Runtime.Go(func() { h.store(kept); release(kept) })")},
		{"show-old-epoch", dir, "TestACoderUnderAnOldEpochDropsNoCopy", whole, slices.Concat(
			in("answer.go", "case g.Epoch > epoch:", "case false:"), in("supply.go", " || !h.hasSlotFor(c, p.ID)", ""))},
		{"wrong-shard-counts", dir, "TestAWrongShardDoesNotCountAndIsReplaced", whole,
			in("depot.go", "d.Pieces.Discard(p.ID)", "nil")},
		{"shards-not-decoded-back", "proto/stripe", "TestEncodeReturnsNoStripeWithAWrongShard", "shard .*nil",
			one("proto/stripe/stripe.go", "err := c.prove(pool, id, pieces); err != nil", "err := c.prove(pool, id, pieces); false")},
		{"decoded-blob-unchecked", dir, "TestARebuildGetsPastAWrongShardAndHasItReplaced", "(whole|stuck): ",
			one("proto/stripe/decode.go", "if digest(sums) != binary.BigEndian.Uint64(trailer[8:]) {", "if trailer == nil {")},

		{"batch-counts-for-every-shard", dir, "TestOnlyTheBlobsOfABatchThatEveryHolderHasTakenLoseTheirCopies", whole,
			in("courier.go", "&wire.Reply{Status: status, ", "&wire.Reply{Status: min(status, wire.OK), ")},
		{"first-blob-speaks-for-its-batch", dir, "TestOnlyTheBlobsOfABatchThatEveryHolderHasTakenLoseTheirCopies", whole,
			in("stripes.go", "outcomes[slot][i]", "outcomes[slot][i-i]")},
		{"part-of-a-batch-is-enough", dir, "TestAPieceThatABatchLeavesOutIsNeverSkipped", "copies: ",
			in("repair.go", "slices.Contains(stored, s.blob.Piece(o.kind))", "len(stored) > 0")},
		{"held-shard-is-taken-for-right", dir, "TestAWrongShardDoesNotCountAndIsReplaced", whole,
			in("depot.go", "same, outcomes[i] = d.discardOther(p)", "same = true")},
		{"repeated-drop-is-not-durable", dir, "TestARepeatedDropWritesNothingButWaitsForTheFirst", "unsynced: ",
			in("depot.go", "slices.Clone(blobs), d.gone.has)", "slices.Clone(blobs), d.dead.has)")},
		{"unheard-member-counts-as-read", dir, "TestOperatorsLearnWhatAServerHoldsNow", "it lags by",
			in("follow.go", "!slices.Contains(o.heard, c.source.member) &&", "false &&")},
		{"down-holder-is-taken-for-full", dir, "TestAHolderThatSeemsDownForAMomentDoesNotSlowCodingAfterwards",
			"stuck: ", in("short.go", "c.Holders, h.isFull)",
				"c.Holders, func(id config.ServerID) bool { return h.Peers.Health(id, wire.Coding).Named })")},
		{"slow-holder-is-taken-for-dead", dir, "TestCodingKeepsUpWhileEverySyncIsSlow", "(stuck: |has fetched)",
			in("courier.go", ".Unanswered {", ".Failing {")},
		{"held-shard-is-synced-again", dir, "TestAShardThatIsSentAgainWaitsForNoSync", "it took",
			in("depot.go", " && !same {", " && (!same || true) {")},

		{"no-surplus", dir, "TestOneCoderCodesEachOldBlobOnce", tidy,
			in("stripes.go", "h.Pieces.Drop(q.Blobs...).Wait()", "nil")},
		{"only-the-coder-drops", dir, "TestADeadCopyHoldsUpNoSurplusBehindIt", tidy,
			in("code.go", "return coders.CaughtUp || !coders.Shown[blob].Has(record.Copy)", "return false")},
		{"coder-is-awaited-for-a-dead-copy", dir, "TestADeadCopyThatTheCoderHasTooHoldsUpNoSurplus", tidy,
			in("code.go", "coders.CaughtUp || ", "")},
		{"slow-coder-is-replaced", dir, "TestCodingKeepsUpWhileEverySyncIsSlow", "(stuck: |others have sent)",
			in("code.go", "coders.CaughtUp || ", "true || ")},
		{"surplus-is-dead", dir, "TestAHolderThatDroppedItsCopyMendsItsShard", whole,
			in("stripes.go", "return replyTo(h.Pieces.Drop(q.Blobs...).Wait())",
				"for _, id := range q.Blobs { h.depot.dead.add(id) }\n"+
					"return replyTo(h.Pieces.Drop(q.Blobs...).Wait())")},
		{"release-leaves-shards", dir, "TestAReleaseLeavesNothingEvenIfItOvertakesTheCoder", tidy,
			in("depot.go", "kindsHere(blob.Group())", "record.Copy.Set()")},
		{"no-drain-of-a-slot", dir, swap, tidy, in("surplus.go", "if c := cfg.Group(id); c != nil {", "if c := cfg.Group(id); c != nil && !c.HasMember(h.Peers.Self) {")},
		{"drain-a-slot-early", dir, "TestAHolderKeepsTheShardOfAFormerSlotUntilTheEpochIsComplete", whole, in("surplus.go", "c.SlotsHeld(", "c.SlotsOf(")},
		{"drain-a-slot-late", dir, "TestNoShardIsDroppedOnceItsSlotHasComeBack", whole, in("surplus.go", "now == nil || now.Epoch != c.Epoch", "now == nil")},
		{"cursors-of-another-slot", dir, swap, whole, in("cursors.go", "record.PieceKinds(all[needsEntry].Seq) != g.needs", "g == nil")},
		{"cursors-outlive-their-shards", dir, "TestASlotThatComesBackIsFilledAgain", whole, in("surplus.go", "s.Pieces.QueueValue(c.ID, nil)", "s.Pieces.Drop()")},
	}
}
