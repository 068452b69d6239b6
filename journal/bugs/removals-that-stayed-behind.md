# A restored bucket's removals did not reach the standby

**Found by** a tester (a model).

**How it showed.** After a switch, a comparison with a snapshot brought back a policy and a rule that had been removed before the pairing. And a revived bucket whose restore went on after a switch got none of its settings. Both exited 0.

**Cause.** The standby took the bucket's snapshot for a sign that it knew all of that bucket's removals, but had only those that it had seen, among them the deletion that the restore had overruled.

**Fix.** Workers replace the removals of each restored bucket by the source's.

**Cost.** Format 6 at the standby.

**Test.** `TestARestoredBucketHasItsSourcesRemovals`.
