# A repeated restore failed on a bucket that had come and gone meanwhile

**Found by** a developer (a model), as what [an earlier fix](a-restore-that-met-its-own-backup.md) left open.

**How it showed.** A team made a bucket during a restore, the daily backup copied it, and the team deleted it. Each repeat of the restore then failed with `BucketWasDeleted`.

**Cause.** The restore passed over a later bucket only if the cluster still had it.

**Fix.** It also passes over a later one that the cluster refuses as deleted. One that the cluster has made anew is still refused, since it may stand in for a lost one.

**Cost.** None.

**Test.** `TestARestoreEndsThoughANewBucketWasBackedUpAndDeleted`.
