# K15: the console and status showed what was old or untrue

**Found by** a tester (a model).

**How it showed.** Buckets stayed among the busiest, stored bytes left out small files, and `overdue_ns` was 100 years after a change of controller. With no controller, dead members were green and no handover was said to be under way. A bucket whose owners were down read "0 B in 0 files".

**Cause.** Traffic came from the last reports of dead servers too, and a fall of under ten requests a second was never reported. The rest showed a stand-in for what was not known as if it were a figure.

**Fix.** Traffic counts only on servers that are up, and its end is reported. Stored bytes count records. What is not known is said to be so: `age_unknown`, and `?` for a size. The console shows the members that it has probed itself.

**Test.** `TestABucketWhoseOwnersAreDownIsNotBusy`, `TestStoredBytesCountSmallFiles`, `TestANewControllerClaimsNoAgeThatItDoesNotKnow`, `TestTheMembersAreShownWithNoController`.
