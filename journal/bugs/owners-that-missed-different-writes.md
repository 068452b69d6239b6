# Two owners that had missed different writes agreed (partly open)

**Found by** a tester (a model).

**How it showed.** With the link between two owners cut, four files were written through each. `usage` said 4, `counted`, and a quota of 12 files took 16.

**Cause.** Two equal totals were taken for two equal sets of records, and the third owner was not waited for.

**Fix.** An owner keeps its last 5 s of commits as intakes: a digest and a size for each half second of versions. It sends them with its count. Two counts agree only if their intakes do.
Otherwise a quota goes by each count plus the other's intakes that it lacks. That bounds the bucket, since an acknowledged write is on one of any two owners.
Owners that differ for over 2 s are now taken at the greatest of their counts, not the mean.

**Cost.** A commit takes the owner's lock once more. A route keeps about 20 intakes of 64 bytes, and the answer to a count has a new field, which older servers skip and do not send.
While no two owners have taken the same commits, `usage` is `estimated`, and a bucket whose room is less than the last 5 s of writes waits until they have paused for 5 s.
So steady overwrites beside a cut link hold up new files without end, as a second tester (a model) found. An intake that counted only what each commit adds or frees would end that, and was not built.

**Still open.** An intake lapses by time, not by proof that repair has spread it. If the third owner goes down within about a second of the writes, and the link stays cut, they go uncounted after 5 s.
The owners' cursors could be the proof. But then a server that is down, and a repair that lags, would hold up buckets that are far from their quotas. That was not built.

**Test.** `TestOwnersThatMissedDifferentWritesKeepToTheQuota` and `TestABucketWithRoomWaitsForNoPullAndNoRepair`. `TestOwnersThatRepairCannotReachKeepToTheQuota` and `TestOverwritesBesideACutLinkHoldUpNoFileThatFits` are expected to fail.
