//go:build mutants

package sim_test

// format1Mutants break the migration from format 1.
func format1Mutants() []scriptedMutant {
	const dir = "server/format1"
	return []scriptedMutant{
		{"old-record-proves-chunks-dead", dir, "TestALoneRecordFromFormat1CannotWinOnceItsBytesAreGone", "no server supplied",
			one("server/format1/file.go", "winner.Version.Window <= f.route.Upgrade.Window", "false")},
		{"migrate-any-winner", dir, "TestMigratingNeverUndoesAWrite", "k has",
			one("server/coord/migrate.go", " && winner.Origin == origin && len(winner.OldBlobs) > 0", "")},
		{"chunks-dropped-unconfirmed", dir, "TestAMigratorThatDiesInMidCommitLosesNothing", "no server supplied",
			one("server/format1/file.go", "return err == nil && len(winner.OldBlobs) == 0, err", "return len(winner.OldBlobs) == 0, err")},
		{"etag-unchecked", dir, "TestACopyThatFailsItsETagGivesWayToAnother", "bytes with MD5",
			one("server/format1/file.go", "checkable := err == nil && len(want) == md5.Size", "checkable := err != nil")},
		{"old-download-holds-nothing", dir, "TestAMovingDownloadOutlastsTheDeletionOfItsOldFile", "no server supplied",
			one("server/format1/holder.go", "if f.Hold {", "if false {")},
		{"old-download-stays-old", dir, "TestAStalledDownloadFollowsItsFileIntoGroups", "no server supplied",
			one("server/format1/read.go", "if now.Origin != origin || len(now.Blobs) == 0 {", "if true {")},
		{"chunks-wait-for-compaction", "store/records", "TestDroppedOldChunksGiveTheirSpaceBackWithoutCompaction", "have freed",
			one("store/records/oldchunks.go", "if at.Len > 0 && at.Pos.Segment() <", "if false && at.Pos.Segment() <")},
		{"hole-in-a-replayed-segment", "store/records", "TestOldChunksSurviveACrashAtEverySyncWhileOthersAreDropped", "corrupt|has \\d+ bytes",
			one("store/records/oldchunks.go", " && at.Pos.Segment() < s.flushed[at.Lane].Segment()", "")},
	}
}
