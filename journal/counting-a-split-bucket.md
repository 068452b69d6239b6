# K114 and K38: a split bucket was counted by guesses

**Found by** a tester (a model).

**How it showed.** With one server down, `usage` was off by up to a fifth, and the quota with it. Each move let one writer take a full bucket further past its quota. A write whose count got no answer in a second was allowed.

**Cause.** A store counted by bucket, and each route was given its share of that. The errors cancel only if all owners answer and none is copying a route.

**Fix.** A store also counts a split bucket in 1,024 slices of its hashes, in memory. Owners report each route by itself, and two that agree settle it, as for a bucket of one route. A write whose count gets no answer tries again.

**Cost.** Each owner scans a split bucket once after it starts, as background work, and keeps 24 KB for it. Still open: the old guess is used during that scan and for routes smaller than a slice. Claims are in memory, so racing writes can still pass a quota at a stall, a restart or a handover.

**Test.** `TestASplitBucketIsCountedRightWithAnyServerDown`, `TestASplitBucketKeepsToItsQuotaWhileItMoves`, `TestAFullBucketTakesNoWriteWhileItsCountIsSlow` and `TestSpansAreCountedExactlyThroughWritesAndRangeDeletes`. `TestAWriteThatStallsKeepsToTheQuota` is expected to fail.
