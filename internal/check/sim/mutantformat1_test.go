//go:build mutants

package sim_test

// format1Mutants break the migration from format 1.
func format1Mutants() []scriptedMutant {
	const dir, lost = "server/format1", "bytes are lost"
	punchAtOnce := one("store/records/oldchunks.go", "s.dropped.places = append(s.dropped.places, at)", "s.punch(at)")
	return []scriptedMutant{
		{"old-record-proves-chunks-dead", dir, "TestALoneRecordFromFormat1CannotWinOnceItsBytesAreGone", lost,
			one("server/format1/file.go", "winner.Ballot.Window <= f.route.Upgrade.Window", "false")},
		{"migrate-any-winner", dir, "TestMigratingNeverUndoesAWrite", "k has",
			one("server/format1/file.go", "winner.Origin == old.Origin && len(winner.OldBlobs) > 0", "true")},
		{"chunks-dropped-unconfirmed", dir, "TestAMigrationWhoseCommitTimesOutDropsNothing", lost,
			one("server/format1/file.go", "return err == nil && len(winner.OldBlobs) == 0, err", "return len(winner.Blobs) > 0, err")},
		{"chunks-dropped-after-any-error", dir, "TestAMigratorThatDiesInMidCommitLosesNothing", lost,
			one("server/format1/file.go", "return err == nil && len(winner.OldBlobs) == 0, err", "return len(winner.OldBlobs) == 0, err")},
		{"no-room-ends-the-pass", dir, "TestDeletesFreeAFullClusterAndLetItMigrate", "keeps the bytes of a deleted file",
			one("server/format1/pass.go", "case errors.Is(err, blob.ErrFull):", "case false && errors.Is(err, blob.ErrFull):")},
		{"etag-unchecked", dir, "TestACopyThatFailsItsETagGivesWayToAnother", "bytes with MD5",
			one("server/format1/file.go", "checkable := err == nil && len(want) == md5.Size", "checkable := err != nil")},
		{"old-download-holds-nothing", dir, "TestAMovingDownloadOutlastsTheDeletionOfItsOldFile", "no server supplied",
			one("server/format1/holder.go", "if f.Hold {", "if false {")},
		{"old-download-stays-old", dir, "TestAStalledDownloadFollowsItsFileIntoGroups", "no server supplied",
			one("server/format1/read.go", "if now.Origin != origin || len(now.Blobs) == 0 {", "if true {")},
		{"chunks-wait-for-compaction", "store/records", "TestDroppedOldChunksGiveTheirSpaceBackWithoutCompaction", "have freed",
			one("store/records/oldchunks.go", "if at.Len > 0 && at.Pos.Segment() <", "if false && at.Pos.Segment() <")},
		{"hole-before-the-flush", "store/records", "TestACrashNeverLeavesADroppedOldChunkLookingDamaged", "corrupt", punchAtOnce},
		{"hole-in-a-replayed-segment", "store/records", "TestOldChunksSurviveACrashAtEverySyncWhileOthersAreDropped", "corrupt|has \\d+ bytes",
			append(one("store/records/oldchunks.go", " && at.Pos.Segment() < s.flushed[at.Lane].Segment()", ""), punchAtOnce...)},
	}
}
