# K114 and K38: a split bucket was counted by guesses

**Found by** a tester (a model).

**How it showed.** With one server down, `usage` was off by up to a fifth, and the quota with it. Each move let one writer take a full bucket further past its quota. A write whose count got no answer in a second was allowed.

**Cause.** A store counted by bucket, and each route was given its share of that. The errors cancel only if all owners answer and none is copying a route.

**Fix.** A store also counts a split bucket in 256 slices of its hashes, in memory. Owners report each route by itself, and two that agree settle it, as for a bucket of one route. A write whose count gets no answer tries again.

**Cost.** Each owner scans a split bucket once after it starts, as background work, and keeps 6 KB for it. No route is smaller than a slice.

**After a restart** some routes had no owner that had caught up, and the others were scaled up to stand in for them. Now `usage` takes those owners' own counts, and a quota waits. During the scan a quota allows for the most that the guess can be off.

**Test.** `TestASplitBucketIsCountedRightWithAnyServerDown`, `TestASplitBucketKeepsToItsQuotaWhileItMoves`, `TestAFullBucketTakesNoWriteWhileItsCountIsSlow` and `TestSpansAreCountedExactlyThroughWritesAndRangeDeletes`. For the restart, `TestASplitBucketIsCountedRightJustAfterARestart`.
