# Deletes wedged full servers

A tester, a model, filled three servers with files of 16,000 bytes in a bucket with versions, and deleted some folders (`disks/03`). Most deletes failed, the disks filled to their last byte, and no restart helped.
A lifecycle rule did the same with no client (`leads/26`).

**Cause.** A delete marker writes the body that it hides to the journal again, and could use all but 8 MiB of the reserve and the ballast. The old copies were under 5% of each segment, which compaction passed over.
What room was left could not hold one segment's live bytes, and tombstones took that too. Pebble then had no room to open.

**Fix**, in `records/lastroom.go`:

- Room for the largest segment and a flush is compaction's. Markers are refused short of it, and each group of the journal waits up to 0.5 s for the compactor before it takes any.
- A marker waits up to 2 s for room. Meanwhile the pages of dead bodies are punched out, which needs no room. Then compaction takes segments with as little as 1% of garbage, and may use the ballast.
- A start with under 8 MiB free opens the index read-only, replays the journal in memory, and punches first. Three servers that 0.5.0 had wedged at 0 bytes started with 28 to 36 MiB.

The first attempt counted compaction's own copies against the markers, so 28 of 8,024 deletes failed just after they had waited.
A marker that points at the owner's old body was not tried. Compaction and the eraser find a body by the key in its frame, so that needs a new format.

**Cost.** Deletes of small versioned files are slower on a full disk.

**Left open.** Bodies under a page or two cannot be punched. If such garbage is also under 1% of every segment, markers get 507 until versions are removed, and a server that is already at 0 bytes needs a little room from its operator.

**Tests.** `TestThinGarbageGivesWayToEssentialBatches`, `TestEssentialBatchesLeaveRoomToMoveASegment` and `TestAStoreWithNoRoomAtAllMakesSomeToStart`.
`TestAFullDiskErasesWhatItCanAndSaysThatItIsLate` now has neither ballast nor holes, since with either the store makes room and is not late.
