# A quota went by the old owners' count in a handover

**Found by** a tester (a model).

**How it showed.** With no fault, one client wrote just after a move's boundary and took a bucket to 107% of its quota.

**Cause.** Until a new owner had pulled, the old owners' counts stood, though commits went only to the new owners. A write's claim ended when it was acknowledged, so it was in neither.

**Fix.** New owners report their [intakes](owners-that-missed-different-writes.md) before they have a count, and keep them until they have pulled. A quota adds them to the old count.
The count is usable only once a quorum has answered of each window up to the highest fence.

The same mistake had two more forms. A count that lacked a delete refused a write that fitted: now that write waits for the pull.
And after a loan, two returning owners agreed on their counts from before it: now a count stands only if its server has owned every window since it last caught up.

**Cost.** Until the pull ends, a replacement counts in full, and a write that may not fit waits where it used to get 403. A bucket with room for what was written since the boundary does not wait.

**Test.** `TestWritesInAHandoverKeepToTheQuota`, `TestADeleteInAHandoverMakesRoom`, `TestWritesDuringALoanCountOnceItEnds` and `TestABucketWithRoomWaitsForNoPullAndNoRepair`.
