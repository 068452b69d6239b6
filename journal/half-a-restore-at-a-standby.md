# A promoted standby took half of a restore for the whole

**Found by** a tester (a model).

**How it showed.** The restore of a bucket without versions ends while the workers are behind, and the primary is lost. The promoted site has few of the files, and no mark. Its backup passes, `prune` removes the only whole snapshot, and a repeat of the restore only compares.

**Cause.** Workers held back the end of a restore until its files had arrived, but only for buckets with versions.

**Fix.** They do so for every restored bucket (rule S6).

**Test.** `TestTheEndOfARestoreWithoutVersionsFollowsItsFiles`.

**Cost.** After such a restore, the standby resolves nothing later until it has the files. If it is promoted meanwhile, the bucket takes no deletes until the restore has been repeated.
