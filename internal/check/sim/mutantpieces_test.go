//go:build mutants

package sim_test

// piecesMutants break the rules by which a server's disks work as one, and notice what they have lost.
func piecesMutants() []scriptedMutant {
	const (
		pkg                 = "store/pieces"
		parts, mover, homes = pkg + "/parts.go", pkg + "/mover.go", pkg + "/homes.go"
		length              = pkg + "/length.go"
		asAMap, crashes     = "TestGroupsThatKeepMovingActAsAMap", "TestCrashAtEverySyncOfAMove"
		rolledBack          = "TestAGroupThatLacksPiecesAfterADiskIsMissingOrRolledBackHasNoValue"
		unseen              = "was never shown"
	)
	return []scriptedMutant{
		{"disks-keep-their-positions-in-a-new-order", pkg, asAMap, unseen,
			one(parts, "after[i].mask = record.Run(s.options.Runtime.Uint64())", "after[i].mask = 0")},
		{"disks-read-once-while-parts-change", pkg, "TestAReadFollowsAPieceThatMovesPastIt", "no such piece",
			one(parts, "slices.Equal(before, after) {", "len(after) >= 0 {")},
		{"disks-move-a-dropped-piece", pkg, "TestAPieceThatIsDroppedAsItMovesStaysDropped", "want no such piece",
			one(mover, "if g.moving == id {", "if g.moving == id || true {")},
		{"disks-drop-before-the-copy-is-synced", pkg, crashes, "does not have", []edit{
			{mover, "err := t.Wait()", "err := t.Err()"},
			{mover, "p.Data.Release()", "_ = p"}, // or the copy's write would find its buffer gone
		}},
		{"disks-drop-without-the-layout", pkg, rolledBack, "no such piece", one(mover, "t := s.record(g, true)", "t := s.failed(nil)")},
		{"disks-turn-without-the-layout", pkg, "TestAStartMissesTheDiskOntoWhichAGroupHasOverflowed", "the lost groups are",
			one(parts, "part{volume: to}))\n\t\treturn s.record(g, true)", "part{volume: to}))\n\t\treturn nil")},
		{"disks-end-a-part-that-is-still-named", pkg, crashes, "is missing",
			one(mover, "g.parts.without(v), v\n\t\treturn s.record(g, true)", "g.parts.without(v), v\n\t\treturn nil")},
		{"disks-hide-what-has-returned", pkg, "TestAGroupThatLosesOneOfItsDisksGoesOnWithTheRest", unseen,
			one(homes, "s.reorder(nil, append(returned, g.parts...))", "append(returned, g.parts...)")},
		{"disks-keep-their-history-when-cut", pkg, "TestAStartFindsADataFileThatWasCutShort", "has arrivals",
			one(length, "if err == nil && !whole", "if err != nil && !whole")},
		{"disks-overlook-a-cut-behind-a-put", pkg, "TestNoLaterPutHidesACut", "10 bytes, the disk passes for whole",
			one(length, "v.data.length() >= last.Written", "true")},
		{"disks-take-an-old-torn-write-for-a-cut", pkg, "TestAWriteThatWasTornUnderFormat4IsNoCut", "whole: false",
			one(length, "endsAfterPieces(last.Ops)", "endsAfterPieces(nil)")},
		{"disks-take-an-old-cut-for-a-torn-write", pkg, "TestACutOfTheLastPieceOfFormat4IsNoticed", "passes for whole",
			one(length, "!v.tipShows(last)", "true")},
		{"disks-grow-over-a-cut", pkg, "TestNoLaterPutHidesACut", "80000 bytes, the disk passes for whole",
			one(length, "err := d.check()", "err := error(nil)")},
		{"disks-log-pieces-beyond-the-synced-length", pkg, "TestNoPowerLossPassesForACut", "history has ended",
			one(length, "return o.Kind == opPut &&", "return o.Kind == 0 &&")},
		{"disks-log-an-unsynced-length", pkg, "TestNoPowerLossPassesForACut", "history has ended",
			one(pkg+"/history.go", "v.data.syncedLength()", "v.data.length()")},
		{"disks-commit-puts-that-a-refused-sync-lost", pkg, "TestADeviceThatRefusesAnythingForRoomCostsOnlyPuts", "piece ",
			one(pkg+"/commit.go", "v.shedPuts()", "")},
		{"disks-refill-from-under-a-reader", pkg, "TestASearchOfTheIndexLeavesAReadersPagesAlone", "has two users",
			one(pkg+"/refill.go", "range v.space.busy.outside(e) {", "range []extent{e} {")},
		{"disks-never-erase-strays", pkg, "TestFreeExtentsBeyondTheLimitAreErasedAndUsedAgain", "is free and not erased",
			one(pkg+"/space.go", "s.strays.add(freedAt)", "")},
		{"disks-never-refill", pkg, "TestFreeExtentsBeyondTheLimitAreErasedAndUsedAgain", "the file has grown",
			one(pkg+"/refill.go", "if warm || knowsAll ||", "if warm || knowsAll || cold ||")},
	}
}
