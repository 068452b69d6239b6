//go:build mutants

package sim_test

import "slices"

// codingSeedMutants show that the simulator's checks of coded blobs can fail.
func codingSeedMutants() []mutant {
	const holder = "server/blob/holder/"
	return []mutant{
		{"coding-coded-at-k", safety, 1000, one(holder+"shown.go", "if !s.of(holder).Has(record.ShardKind(slot))",
			"if !s.of(holder).Has(record.ShardKind(slot)) && len(s.by) < s.group.Code.K")},
		{"coding-finish-before-rebuilding", safety, 1000, one(holder+"follow.go", "return h.rebuildShown(c, others)",
			"h.Runtime.Go(func() { _ = h.rebuildShown(c, others) })\nreturn nil")},
		{"coding-no-surplus", liveness, 1000, one(holder+"code.go", "h.Pieces.Drop(q.Blobs...).Wait()", "nil")},
		{"coding-sweep-passes-shards", liveness, 1000, one("server/reclaim/judge.go", "p.ID.Blob()", "p.ID")},
	}
}

// codingMutants break the rules by which copies become shards, and shards are rebuilt and dropped.
func codingMutants() []scriptedMutant {
	const dir, whole, tidy = "server/blob/holder", "whole: ", "tidy: "
	in := func(file, from, to string) []edit { return one(dir+"/"+file, from, to) }
	const lacksOwn, swap, unheard = "if !s.of(holder).Has(record.ShardKind(slot))", "TestHoldersThatSwapSlotsSwapShards", "TestABlobIsNotPassedOverUntilEveryMemberHasAnswered"
	return []scriptedMutant{
		{"shard-instead-of-copy", dir, "TestAShardIsNoStandInForACopy", whole, in("shown.go", " && !s.coded() {", " && kinds == 0 {")},
		{"shard-only-if-no-copy", dir, "TestRepairFinishesWhatACoderBegan", whole,
			in("shown.go", "if all.Shards() != 0 {", "if !all.Has(record.Copy) {")},
		{"copy-even-if-coded", dir, "TestAHolderDoesNotFetchBackTheCopyThatItDropped", tidy, in("shown.go", " && !s.coded() {", " {")},
		{"wait-for-stubs", dir, "TestWhatAReleaseLeftBehindHoldsUpNoEpoch", "stuck: ", in("shown.go", "if !s.enough() {", "if false {")},
		{"failed-rebuild-skips", dir, "TestAFailedRebuildIsNeverSkipped", whole, in("rebuild.go", "err = cmp.Or(err, failure)", "_ = failure")},
		{"passed-over-unheard", dir, unheard, whole, in("rebuild.go", "return r.unheard //", "return nil //")},
		{"open-blob-not-listed", dir, unheard, whole, in("rebuild.go", "h.Pieces.Owe(c.config.ID, r.uncalled).Wait()", "nil")},
		{"open-blob-forgotten", dir, unheard, whole, in("mend.go", "m.failure = cmp.Or(r.unheard, m.failure)", "")},
		{"lost-shard-taken-for-stored", dir, "TestAShardThatWasGivenUpOnIsMadeOnceItsBlobReturns", whole,
			in("mend.go", "m.newShards.remove(storedShard{m.group, id})", "_ = id")},

		{"copy-counts-as-piece", dir, "TestACopyIsNoStandInForAShard", whole, in("shown.go", lacksOwn, lacksOwn+" && !s.of(holder).Has(record.Copy)")},
		{"any-shard-counts", dir, "TestTheShardOfAFormerSlotDoesNotCount", whole, in("shown.go", lacksOwn, "if _ = slot; s.of(holder).Shards() == 0")},
		{"coded-at-k", dir, "TestCopiesStayUntilEveryHolderHasItsShard", whole, in("shown.go", lacksOwn, lacksOwn+" && len(s.by) < s.group.Code.K")},
		{"code-narrow", dir, "TestBadCodingRequestsAreRefused", "answered ok", in("code.go", "if !c.IsWide() {", "if c == nil {")},
		{"show-unsynced-shard", dir, "TestAShardCountsOnlyOnceItIsSynced", "copies: ",
			in("code.go", "return h.store(pieces.Piece{ID: put.Shard, Key: put.Key, Sums: put.Sums, Data: data, FreesMore: true})",
				"h.Runtime.Go(func() { _ = h.store(pieces.Piece{ID: put.Shard, Key: put.Key, Sums: put.Sums, Data: data, FreesMore: true}) })\nreturn nil")},
		{"show-old-epoch", dir, "TestACoderUnderAnOldEpochDropsNoCopy", whole, slices.Concat(
			in("answer.go", "case g.Epoch > epoch:", "case false:"), in("code.go", " || !h.hasSlotFor(c, put.Shard)", ""))},
		{"wrong-shard-counts", dir, "TestAWrongShardDoesNotCountAndIsReplaced", whole, in("code.go", "return h.Pieces.Discard(p.ID)", "return nil")},
		{"shards-not-decoded-back", "proto/stripe", "TestEncodeReturnsNoStripeWithAWrongShard", "shard .*nil",
			one("proto/stripe/stripe.go", "err := c.prove(pool, id, pieces); err != nil", "err := c.prove(pool, id, pieces); false")},
		{"decoded-blob-unchecked", dir, "TestARebuildGetsPastAWrongShardAndHasItReplaced", "(whole|stuck): ",
			one("proto/stripe/decode.go", "if digest(sums) != binary.BigEndian.Uint64(trailer[8:]) {", "if trailer == nil {")},

		{"no-surplus", dir, "TestOneCoderCodesEachOldBlobOnce", tidy, in("code.go", "h.Pieces.Drop(q.Blobs...).Wait()", "nil")},
		{"only-the-coder-drops", dir, "TestADeadCopyHoldsUpNoSurplusBehindIt", tidy, in("code.go", "return err == nil && found[0].Held()", "return false && err == nil && found[0].Held()")},
		{"surplus-is-dead", dir, "TestAHolderThatDroppedItsCopyMendsItsShard", whole,
			in("code.go", "return replyTo(h.Pieces.Drop(q.Blobs...).Wait())",
				"h.locked(func() { for _, id := range q.Blobs { h.dropped.add(id) } })\nreturn replyTo(h.Pieces.Drop(q.Blobs...).Wait())")},
		{"release-leaves-shards", dir, "TestAReleaseLeavesNothingEvenIfItOvertakesTheCoder", tidy, in("drop.go", "h.kindsHere(blob.Group())", "record.Copy.Set()")},
		{"no-drain-of-a-slot", dir, swap, tidy, in("surplus.go", "if c := cfg.Group(id); c != nil {", "if c := cfg.Group(id); c != nil && !c.HasMember(h.Peers.Self) {")},
		{"drain-a-slot-early", dir, "TestAHolderKeepsTheShardOfAFormerSlotUntilTheEpochIsComplete", whole, in("surplus.go", "c.SlotsHeld(", "c.SlotsOf(")},
		{"drain-a-slot-late", dir, "TestNoShardIsDroppedOnceItsSlotHasComeBack", whole, in("surplus.go", "now == nil || now.Epoch != c.Epoch", "now == nil")},
		{"cursors-of-another-slot", dir, swap, whole, in("cursors.go", "record.PieceKinds(all[needsEntry].Seq) != g.needs", "g == nil")},
		{"cursors-outlive-their-shards", dir, "TestASlotThatComesBackIsFilledAgain", whole, in("surplus.go", "s.Pieces.QueueValue(c.ID, nil)", "s.Pieces.Drop()")},
	}
}
